//! What both releases share.

use crate::Account;
use worldkeep_module::prelude::*;

/// Bulk, for large snapshots and fast-growing logs.
#[table(public)]
pub struct Parcel {
    #[key]
    pub id: u32,
    pub bytes: Vec<u8>,
}

/// Counts a repeating timer's ticks.
#[table(public)]
pub struct Pulse {
    #[key]
    pub id: u8,
    pub beats: u64,
}

#[data]
pub enum Place {
    Lost,
    Buried { depth: f64 },
}

/// A row of many types, with a timer that removes it in a century.
#[table(rule = "owner = :viewer")]
pub struct Relic {
    #[key]
    pub id: u64,
    pub owner: Identity,
    #[unique(ordered)]
    pub name: String,
    pub runes: Vec<Option<i16>>,
    pub place: Place,
    pub decay: TimerId,
}

/// Returns what the payee then has.
#[call]
pub fn pay(cx: &Context, from: u32, to: u32, amount: i64) -> Result<i64> {
    let mut payer = cx.require::<Account>(&from)?;
    payer.gold -= amount;
    cx.update(&payer);
    let mut payee = cx.require::<Account>(&to)?;
    payee.gold += amount;
    cx.update(&payee);
    Ok(payee.gold)
}

#[call]
pub fn pack(cx: &Context, id: u32, fill: u8, length: u32) {
    let bytes = vec![fill; length as usize];
    cx.upsert(&Parcel { id, bytes });
}

#[call]
pub fn shout(cx: &Context, text: String) {
    info!(cx, "{text}");
}

#[call(admin)]
pub fn start_pulse(cx: &Context) {
    cx.insert(&Pulse { id: 0, beats: 0 });
    cx.every(Duration::from_millis(100), &Beat {});
}

#[call(timer)]
pub fn beat(cx: &Context) -> Result<()> {
    let mut pulse = cx.require::<Pulse>(&0)?;
    pulse.beats += 1;
    cx.update(&pulse);
    Ok(())
}

#[call]
pub fn bury(cx: &Context, name: String, runes: Vec<Option<i16>>, place: Place) -> Result<u64> {
    let (id, century) = (cx.next_id::<Relic>(), Duration::from_secs(36_500 * 86_400));
    cx.insert(&Relic {
        id,
        owner: cx.caller(),
        name,
        runes,
        place,
        decay: cx.after(century, &Decay { id }),
    });
    Ok(id)
}

/// Returns whether the relic's timer was still set.
#[call]
pub fn preserve(cx: &Context, name: String) -> Result<bool> {
    let relic = cx.find(Relic::NAME, &name).ok_or("no such relic")?;
    Ok(cx.cancel(relic.decay))
}

#[call(timer)]
pub fn decay(cx: &Context, id: u64) {
    cx.delete::<Relic>(&id);
}
