//! Calls read only claims that the connect hook has passed.

use crate::rig::{ADMIN, Client, Rig, publish};
use worldkeep_protocol::{Action, CloseReason};
use worldkeep_schema::{Codec, Outcome};
use worldkeep_state::{Input, Receipt};
use worldkeep_writer::WriterConfig;

pub mod game {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Closed {
        #[key]
        pub id: u8,
    }

    #[call]
    pub fn close(cx: &Context) {
        cx.insert(&Closed { id: 0 });
    }

    #[call]
    pub fn email(cx: &Context) -> Result<String> {
        Ok(cx.claim("email").unwrap())
    }

    fn connect(cx: &Context) -> Result<()> {
        ensure!(cx.claim("email").unwrap() != "forged", "not verified");
        ensure!(cx.get::<Closed>(&0).is_none(), "no new logins");
        Ok(())
    }

    module! { tables: [Closed], calls: [Close, Email], connect: connect }
}

struct Player {
    rig: Rig,
    client: Option<Client>,
    tokens: u32,
}

impl Player {
    fn new() -> Player {
        let mut rig = Rig::without_module(WriterConfig::default());
        let mut admin = rig.open(ADMIN, false);
        rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
        Player {
            rig,
            client: None,
            tokens: 0,
        }
    }

    /// Connects or resumes with a new token, and returns the address that a call reads.
    fn call_as(&mut self, email: &str) -> Result<String, CloseReason> {
        let rig = &mut self.rig;
        let mut open = rig.open_input(1, true, self.client.as_ref().map(|it| it.stream));
        let Input::Open {
            attachment, claims, ..
        } = &mut open
        else {
            unreachable!()
        };
        self.tokens += 1;
        *claims = vec![
            ("email".into(), email.into()),
            ("exp".into(), self.tokens.to_string()),
        ];
        let claims = Input::Claims(*attachment, claims.clone());
        let client = self.client.insert(rig.try_open(&open)?);
        let (request, call) = client.request(rig.call("email", ()));
        rig.send_and_settle(&call);
        if !rig.outcomes.contains_key(&request) {
            rig.receipts.clear();
            rig.send(&claims);
            rig.send_and_settle(&call);
        }
        match (rig.outcomes.get(&request), rig.receipts.first()) {
            (Some(Outcome::Committed { value, .. }), _) => Ok(String::from_bytes(value).unwrap()),
            (None, Some(Receipt::OpenRefused { reason, .. })) => Err(reason.clone()),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn other_claims_that_a_resume_brings_must_pass_the_hook_under_any_primary() {
    for fails_over in [false, true] {
        let mut player = Player::new();
        assert_eq!(player.call_as("bob").unwrap(), "bob");
        for _ in 0..2 {
            if fails_over {
                player.rig.fail_over(0);
            }
            let denied = CloseReason::Denied("not verified".into());
            assert_eq!(player.call_as("forged"), Err(denied));
        }
        assert_eq!(player.call_as("robert").unwrap(), "robert");
    }
}

#[test]
fn a_resume_with_a_renewed_token_is_no_new_login() {
    let mut player = Player::new();
    player.call_as("bob").unwrap();
    let close = player.rig.call("close", ());
    player.rig.ask(player.client.as_mut().unwrap(), close);
    assert_eq!(player.call_as("bob").unwrap(), "bob");
    player.rig.fail_over(0);
    assert_eq!(player.call_as("bob").unwrap(), "bob");
}
