//! `None` in a unique index is as SQL's NULL: any number of rows may have it.

use std::time::Duration;
use worldkeep_testkit::TestWorld;

macro_rules! accounts {
    ($name:ident, $id:ty, $(#[$steam:meta])?) => {
        mod $name {
            use worldkeep_module::prelude::*;

            #[table(public)]
            #[unique(seat = (guild, rank), ordered)]
            pub struct Account {
                #[key] pub id: $id,
                $(#[$steam])? pub steam: Option<u64>,
                pub guild: u8,
                pub rank: Option<u8>,
                pub visits: u32,
            }
            #[table(public)] pub struct Guild { #[key] pub id: u8 }

            #[call]
            pub fn put(cx: &Context, id: $id, steam: Option<u64>, guild: u8, rank: Option<u8>) {
                cx.upsert(&Guild { id: guild });
                cx.upsert(&Account { id, steam, guild, rank, visits: 0 });
            }
            #[job(Account::SEAT, rows = 2)]
            fn visit(cx: &Context, account: Account) {
                cx.update(&Account { visits: account.visits + 1, ..account });
            }
            #[call] pub fn begin(cx: &Context) { cx.after(Duration::ZERO, &Visit::start()); }
            /// Whether `find` gives a row, and how many `filter` does.
            #[call]
            pub fn look(cx: &Context, guild: u8, rank: Option<u8>) -> Result<(bool, u32)> {
                let listed = cx.filter(Account::SEAT, &(guild, rank)).count() as u32;
                Ok((cx.find(Account::SEAT, &(guild, rank)).is_some(), listed))
            }
            module! { tables: [Account, Guild], calls: [Put, Visit, Begin, Look] }
        }
    };
}

accounts!(loose, u8,);
accounts!(strict, u8, #[unique]);
accounts!(sorted, u8, #[unique(ordered)]);
accounts!(wider, u32, #[unique]);

fn put(world: &TestWorld, id: u8, steam: Option<u64>, guild: u8, rank: Option<u8>) -> bool {
    world
        .admin()
        .call(strict::Put {
            id,
            steam,
            guild,
            rank,
        })
        .is_ok()
}

#[test]
fn only_values_without_a_none_clash_or_name_a_row() {
    let world = TestWorld::new(&strict::MODULE);
    assert!((1..=3).all(|id| put(&world, id, None, 1, None)));
    assert!(put(&world, 4, Some(0), 1, Some(0)));
    assert!(!put(&world, 1, Some(0), 1, None) && !put(&world, 1, None, 1, Some(0)));
    let look = |rank| world.admin().call(strict::Look { guild: 1, rank }).unwrap();
    assert_eq!([look(None), look(Some(0))], [(false, 3), (true, 1)]);
    assert!(put(&world, 4, None, 1, None) && put(&world, 1, Some(0), 1, Some(0)));
}

#[test]
fn views_know_that_many_rows_may_be_null() {
    let world = TestWorld::new(&strict::MODULE);
    assert!((1..=3).all(|id| put(&world, id, None, 1, None)));
    let player = world.connect("ann");
    player.subscribe("SELECT * FROM account WHERE steam IS NULL");
    player.subscribe("SELECT guild.* FROM guild JOIN account ON account.guild = guild.id WHERE account.steam IS NULL");
    for left in (0..3).rev() {
        assert_eq!(player.rows::<strict::Guild>().len(), 1);
        assert!(put(&world, left + 1, Some(left.into()), 1, None));
        assert_eq!(player.rows::<strict::Account>().len(), usize::from(left));
    }
    assert_eq!(player.rows::<strict::Guild>().len(), 0);
}

#[test]
fn an_index_can_be_added_and_a_pass_visits_each_row_once_meanwhile() {
    for next in [&strict::MODULE, &sorted::MODULE, &wider::MODULE] {
        let world = TestWorld::new(&loose::MODULE);
        assert!((200..230).all(|id| put(&world, id, None, id % 2, (id > 225).then_some(id))));
        world.admin().call(loose::Begin {}).unwrap();
        world.advance(Duration::from_millis(2));
        let visits: u32 = world
            .rows::<loose::Account>()
            .iter()
            .map(|it| it.visits)
            .sum();
        assert!((1..13).contains(&visits), "{visits}");
        world.publish(next).unwrap();
        world.advance(Duration::from_secs(1));
        world.publish(&wider::MODULE).unwrap();
        let visits = Vec::from_iter(world.rows::<wider::Account>().iter().map(|it| it.visits));
        assert_eq!(visits, [1; 30]);
    }
}
