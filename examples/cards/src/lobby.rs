use crate::*;

const DECK: u8 = 20;
pub const HAND: usize = 5;

#[call]
pub fn join(cx: &Context, name: String) -> Result<()> {
    let id = cx.caller();
    ensure!((1..=20).contains(&name.len()), "a name has 1 to 20 bytes");
    ensure!(!cx.contains::<Player>(&id), "you have joined already");
    ensure!(cx.find(Player::NAME, &name).is_none(), "{name} is taken");
    cx.insert(&Player {
        id,
        name,
        wins: 0,
        losses: 0,
    });
    Ok(())
}

/// Starts a game with whoever is waiting and returns its id, or else waits.
#[call]
pub fn sit_down(cx: &Context) -> Result<Option<u64>> {
    let me = cx.caller();
    ensure!(cx.contains::<Player>(&me), "join first");
    ensure!(!cx.contains::<Seat>(&me), "you are in a game");
    let Some(first) = cx.all::<Waiting>().find(|waiting| waiting.player != me) else {
        cx.upsert(&Waiting { player: me });
        return Ok(None);
    };
    cx.delete::<Waiting>(&first.player);
    Ok(Some(deal(cx, first.player, me)))
}

fn deal(cx: &Context, first: Identity, second: Identity) -> u64 {
    let game = cx.next_id::<Game>();
    let mut deck: Vec<u8> = (1..=DECK).collect();
    cx.shuffle(&mut deck);
    for (player, opponent) in [(first, second), (second, first)] {
        cx.insert(&Seat {
            player,
            game,
            opponent,
            tricks: 0,
        });
        for rank in deck.drain(..HAND) {
            cx.insert(&Card {
                owner: player,
                rank,
            });
        }
    }
    begin_turn(cx, game, first, None);
    info!(cx, "game {game} has begun");
    game
}

pub(crate) fn leave_queue(cx: &Context) -> Result<()> {
    cx.delete::<Waiting>(&cx.caller());
    Ok(())
}
