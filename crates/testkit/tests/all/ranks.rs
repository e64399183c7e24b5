//! Counts and ranks, compared with a sorted list through rejections, replacements and a migration.

use worldkeep_module::prelude::*;
use worldkeep_testkit::{CallError, TableRows, TestWorld};

macro_rules! game {
    ($name:ident, $points:ty, $row:item) => {
        mod $name {
            use super::*;

            #[table]
            #[index(ranking = (board, points), ordered)]
            $row

            /// Checks its own writes before they are kept or undone.
            #[call]
            pub fn stir(cx: &Context, writes: u32, keeps: bool) -> Result<()> {
                for _ in 0..writes {
                    let player = cx.random_below(PLAYERS) as u32;
                    let (board, points) = (cx.random_below(3) as u8, cx.random_below(99) as $points);
                    match cx.random_below(3) {
                        0 => _ = cx.delete::<Score>(&player),
                        _ => cx.upsert(&Score { player, board, points: points - 50 }),
                    }
                }
                (0..30).for_each(|_| check(cx));
                ensure!(keeps, "undone");
                Ok(())
            }

            fn check(cx: &Context) {
                let [board, descends, is_cut] = [3, 2, 2].map(|it| cx.random_below(it));
                let [low, high] = [70, 110].map(|it| cx.random_below(it) as $points - 55);
                let (skipped, limit) = match is_cut {
                    0 => (0, u32::MAX),
                    _ => (cx.random_below(50), cx.random_below(200) as u32),
                };
                let scan = || {
                    let scan = cx.scan(Score::RANKING).with(&(board as u8)).range(low..high);
                    let scan = scan.skip(skipped).limit(limit);
                    if descends == 1 { scan.descending() } else { scan }
                };
                let mut list = Vec::from_iter(cx.all::<Score>());
                list.retain(|it| it.board == board as u8 && (low..high).contains(&it.points));
                list.sort_by_key(|it| (it.points, it.player));
                if descends == 1 {
                    list.reverse();
                }
                let list = Vec::from_iter(list.into_iter().skip(skipped as _).take(limit as _));
                assert_eq!(scan().count(), list.len() as u64);
                assert_eq!(Vec::from_iter(scan()), list);
                for _ in 0..30 {
                    let player = cx.random_below(PLAYERS) as u32;
                    let rank = list.iter().position(|it| it.player == player);
                    assert_eq!(scan().rank_of(&player), rank.map(|it| it as u64));
                    let rank = cx.random_below(list.len() as u64 + 2);
                    assert_eq!(scan().nth(rank).as_ref(), list.get(rank as usize));
                }
                assert_eq!(scan().nth(u64::MAX), None);
            }

            module! { tables: [Score], calls: [Stir] }
        }
    };
}

const PLAYERS: u64 = 2000;

game! { first, i16, pub struct Score { #[key] pub player: u32, pub board: u8, pub points: i16 } }
game! { wider, i64, pub struct Score { pub points: i64, pub board: u8, #[key] pub player: u32 } }

#[test]
fn counts_and_ranks_match_a_sorted_list() {
    let world = TestWorld::new(&first::MODULE);
    let undone = Err(CallError::Rejected("undone".into()));
    let stir = |writes, keeps| world.admin().call(first::Stir { writes, keeps });
    for writes in [0, 1, 40, 3000] {
        assert_eq!(stir(writes, true), Ok(()));
        assert_eq!(stir(3000, false), undone);
    }
    let rows = (0..1500).map(|player| first::Score {
        player,
        board: (player % 2) as u8,
        points: (player % 7) as i16,
    });
    world.replace([TableRows::of(rows)]).unwrap();
    assert_eq!(stir(0, true), Ok(()));

    world.publish_allowing_data_loss(&wider::MODULE).unwrap();
    let stir = |writes, keeps| world.admin().call(wider::Stir { writes, keeps });
    assert_eq!(world.rows::<wider::Score>().len(), 1500);
    assert_eq!(stir(3000, false), undone);
    assert_eq!(stir(0, true), Ok(()));
}
