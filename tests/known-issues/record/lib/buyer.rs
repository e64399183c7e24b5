//! A player on the shipped Rust SDK, with the bindings of release r0. Usage: buyer URL TOKEN SAVE MODE
//! `sent` and `unsent` save a purchase and crash, after or before sending it. `back` loads the save, and then buys again.
#![allow(unused)]
mod bindings {
    include!(env!("BINDINGS"));
}
use std::time::{Duration, Instant};
use worldkeep_client::schema::Codec;
use worldkeep_client::*;

fn main() {
    let [_, url, token, save, mode] =
        <[String; 5]>::try_from(Vec::from_iter(std::env::args())).unwrap();
    let mut config = Config::new([url]).token(token);
    config.manual_acknowledge = true;
    config.saved =
        (mode == "back").then(|| Saved::from_bytes(&std::fs::read(&save).unwrap()).unwrap());
    let mut world = Connection::connect(config).unwrap();
    if mode != "back" {
        world
            .client_mut()
            .call_labelled(&bindings::Buy { item: 7 }, 1)
            .unwrap();
        std::fs::write(&save, world.client().save().unwrap().to_bytes()).unwrap();
        if mode == "sent" {
            world.poll(Duration::from_millis(300), |_, _| {}).unwrap();
        }
        std::process::exit(0);
    }
    let (mut outcome, end) = (None, Instant::now() + Duration::from_secs(10));
    while outcome.is_none() && Instant::now() < end {
        world
            .poll(Duration::from_millis(20), |_, event| {
                if let Event::Finished(call) = event {
                    outcome = Some(call.result::<bindings::Buy>().map(|it| it.code))
                }
            })
            .unwrap();
    }
    println!(
        "{outcome:?}\n{:?}",
        world.call(&bindings::Buy { item: 8 }).map(|it| it.code)
    );
}
