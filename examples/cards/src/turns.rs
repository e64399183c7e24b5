use crate::*;

pub const TURN: Duration = Duration::from_secs(30);

#[call]
pub fn play(cx: &Context, rank: u8) -> Result<()> {
    let seat = cx.get::<Seat>(&cx.caller()).ok_or("you are in no game")?;
    let game = cx.require::<Game>(&seat.game)?;
    ensure!(game.turn == seat.player, "it is not your turn");
    cx.cancel(game.timer);
    lay(cx, game, rank)
}

/// Plays the lowest card of someone who took too long.
#[call(timer)]
pub fn time_out(cx: &Context, game: u64) -> Result<()> {
    let game = cx.require::<Game>(&game)?;
    let ranks = cx.filter(Card::OWNER, &game.turn).map(|card| card.rank);
    lay(cx, game, ranks.min().ok_or("the hand is empty")?)
}

pub(crate) fn begin_turn(cx: &Context, id: u64, turn: Identity, led: Option<u8>) {
    let deadline = cx.now() + TURN;
    let timer = cx.at(deadline, &TimeOut { game: id });
    cx.upsert(&Game {
        id,
        turn,
        led,
        deadline,
        timer,
    });
}

fn lay(cx: &Context, game: Game, rank: u8) -> Result<()> {
    let seat = cx.require::<Seat>(&game.turn)?;
    ensure!(
        cx.delete::<Card>(&(seat.player, rank)),
        "you have no such card"
    );
    let Some(led) = game.led else {
        begin_turn(cx, game.id, seat.opponent, Some(rank));
        return Ok(());
    };
    let taker = if rank > led {
        seat.player
    } else {
        seat.opponent
    };
    let mut taker = cx.require::<Seat>(&taker)?;
    taker.tricks += 1;
    if usize::from(taker.tricks) > HAND / 2 {
        return finish(cx, taker);
    }
    cx.update(&taker);
    begin_turn(cx, game.id, taker.player, None);
    Ok(())
}

fn finish(cx: &Context, winner: Seat) -> Result<()> {
    for player in [winner.player, winner.opponent] {
        cx.delete::<Seat>(&player);
        for card in cx.filter(Card::OWNER, &player) {
            cx.delete::<Card>(&(player, card.rank));
        }
    }
    cx.delete::<Game>(&winner.game);
    let mut player = cx.require::<Player>(&winner.player)?;
    player.wins += 1;
    cx.update(&player);
    let mut player = cx.require::<Player>(&winner.opponent)?;
    player.losses += 1;
    cx.update(&player);
    Ok(())
}
