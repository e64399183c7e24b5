//! The calls that move gold and goods. Each takes from one row exactly what it gives to another.

use crate::{
    Avatar, Character, Guild, Item, Market, Node, Offer, Stamp, begin, begin_timer, realm,
};
use std::time::Duration;
use worldkeep_module::prelude::*;

pub const OFFER_LIFETIME: Duration = Duration::from_secs(5);

fn own_item(cx: &Context, owner: u32, id: u32) -> Result<Item> {
    let item = cx.get::<Item>(&id).filter(|item| item.owner == owner);
    Ok(item.ok_or("you have no such item")?)
}

fn make_item(cx: &Context, owner: u32, kind: u8, quantity: u32) -> Result<()> {
    let id = u64::from(realm(cx)?.seeded_items) + cx.next_id::<Item>();
    let id = u32::try_from(id).map_err(|_| "the world has run out of item ids")?;
    cx.insert(&Item {
        id,
        owner,
        kind,
        quantity,
    });
    Ok(())
}

/// Adds goods to the item that the owner chose, or to a new one of their `kind` if there is none.
fn give_goods(cx: &Context, owner: u32, item: Option<u32>, kind: u8, quantity: u32) -> Result<()> {
    match item.and_then(|id| own_item(cx, owner, id).ok()) {
        Some(mut item) => {
            item.quantity = item
                .quantity
                .checked_add(quantity)
                .ok_or("that item is full")?;
            cx.update(&item);
            Ok(())
        }
        None => make_item(cx, owner, kind, quantity),
    }
}

/// Returns their kind.
fn take_goods(cx: &Context, owner: u32, item: Option<u32>, quantity: u32) -> Result<u8> {
    let mut item = own_item(cx, owner, item.ok_or("name an item to take from")?)?;
    item.quantity = item
        .quantity
        .checked_sub(quantity)
        .ok_or("not enough goods")?;
    if item.quantity == 0 {
        cx.delete::<Item>(&item.id);
    } else {
        cx.update(&item);
    }
    Ok(item.kind)
}

/// Moves goods from `store` to the player, or back if `amount` is negative.
fn draw_goods(
    cx: &Context,
    me: u32,
    item: Option<u32>,
    kind: u8,
    store: &mut u32,
    amount: i8,
) -> Result<()> {
    ensure!(amount != 0, "the amount must not be 0");
    *store = store
        .checked_add_signed(-i32::from(amount))
        .ok_or("not that much is left")?;
    let quantity = amount.unsigned_abs().into();
    match amount > 0 {
        true => give_goods(cx, me, item, kind, quantity),
        false => take_goods(cx, me, item, quantity).map(drop),
    }
}

/// Moves gold from the character to `purse`, or back if `amount` is negative.
fn pay(cx: &Context, mut payer: Character, purse: &mut u64, amount: i64) -> Result<()> {
    payer.gold = payer
        .gold
        .checked_add_signed(-amount)
        .ok_or("not enough gold")?;
    *purse = purse
        .checked_add_signed(amount)
        .ok_or("they have not enough gold")?;
    cx.update(&payer);
    Ok(())
}

/// Takes goods from a node in view, or returns them if `amount` is negative.
#[call]
pub fn gather(cx: &Context, stamp: Stamp, node: u32, item: Option<u32>, amount: i8) -> Result<()> {
    let me = begin(cx, stamp)?;
    let here = cx.require::<Avatar>(&me)?.place().cell();
    let mut node = cx.require::<Node>(&node)?;
    ensure!(
        realm(cx)?.in_view(here, (node.cell_x, node.cell_y)),
        "that node is out of view"
    );
    draw_goods(cx, me, item, node.kind, &mut node.amount, amount)?;
    cx.update(&node);
    Ok(())
}

/// Crafts one item out of two.
#[call]
pub fn combine(cx: &Context, stamp: Stamp, first: u32, second: u32) -> Result<()> {
    let me = begin(cx, stamp)?;
    ensure!(first != second, "that takes two items");
    let (first, second) = (own_item(cx, me, first)?, own_item(cx, me, second)?);
    let quantity = first
        .quantity
        .checked_add(second.quantity)
        .ok_or("too much for one item")?;
    cx.delete::<Item>(&first.id);
    cx.delete::<Item>(&second.id);
    make_item(cx, me, first.kind ^ second.kind, quantity)
}

/// Moves all the goods of `items` to the item `into`, which keeps its kind.
#[call]
pub fn merge(cx: &Context, stamp: Stamp, items: Vec<u32>, into: u32) -> Result<()> {
    let me = begin(cx, stamp)?;
    let kind = own_item(cx, me, into)?.kind;
    for id in items {
        ensure!(id != into, "that takes two items");
        let quantity = own_item(cx, me, id)?.quantity;
        take_goods(cx, me, Some(id), quantity)?;
        give_goods(cx, me, Some(into), kind, quantity)?;
    }
    Ok(())
}

/// Breaks one item into two.
#[call]
pub fn split(cx: &Context, stamp: Stamp, item: u32) -> Result<()> {
    let me = begin(cx, stamp)?;
    let item = own_item(cx, me, item)?;
    ensure!(item.quantity >= 2, "that is too small to split");
    cx.delete::<Item>(&item.id);
    make_item(cx, me, item.kind, item.quantity / 2)?;
    make_item(cx, me, item.kind, item.quantity.div_ceil(2))
}

#[call]
pub fn propose(
    cx: &Context,
    stamp: Stamp,
    buyer: u32,
    item: u32,
    quantity: u32,
    price: u32,
) -> Result<()> {
    let seller = begin(cx, stamp)?;
    ensure!(quantity.min(price) > 0, "an offer needs goods and a price");
    ensure!(buyer != seller, "you cannot trade with yourself");
    ensure!(cx.contains::<Character>(&buyer), "there is no such buyer");
    let kind = take_goods(cx, seller, Some(item), quantity)?;
    let id = cx.next_id::<Offer>();
    let expiry = cx.after(OFFER_LIFETIME, &Expire { offer: id });
    cx.insert(&Offer {
        id,
        seller,
        buyer,
        item,
        kind,
        quantity,
        price,
        expiry,
    });
    Ok(())
}

#[call]
pub fn accept(cx: &Context, stamp: Stamp, offer: u64, into: Option<u32>) -> Result<()> {
    let me = begin(cx, stamp)?;
    let offer = cx.get::<Offer>(&offer).filter(|offer| offer.buyer == me);
    let offer = offer.ok_or("there is no such offer")?;
    let mut seller = cx.require::<Character>(&offer.seller)?;
    pay(
        cx,
        cx.require::<Character>(&me)?,
        &mut seller.gold,
        offer.price.into(),
    )?;
    cx.update(&seller);
    cx.cancel(offer.expiry);
    cx.delete::<Offer>(&offer.id);
    give_goods(cx, me, into, offer.kind, offer.quantity)
}

#[call(timer)]
pub fn expire(cx: &Context, offer: u64) -> Result<()> {
    begin_timer(cx)?;
    let offer = cx.require::<Offer>(&offer)?;
    cx.delete::<Offer>(&offer.id);
    give_goods(
        cx,
        offer.seller,
        Some(offer.item),
        offer.kind,
        offer.quantity,
    )
}

/// Buys at a market, which raises its price, or sells if `amount` is negative, which lowers it.
#[call]
pub fn deal(cx: &Context, stamp: Stamp, market: u32, item: Option<u32>, amount: i8) -> Result<()> {
    let me = begin(cx, stamp)?;
    let mut market = cx.require::<Market>(&market)?;
    let cost = i64::from(market.price) * i64::from(amount);
    let kind = market.id as u8;
    draw_goods(cx, me, item, kind, &mut market.stock, amount)?;
    pay(cx, cx.require::<Character>(&me)?, &mut market.till, cost)?;
    market.price = market
        .price
        .saturating_add_signed(amount.signum().into())
        .max(1);
    cx.update(&market);
    Ok(())
}

/// Pays gold into the guild's bank, or draws it if `amount` is negative.
#[call]
pub fn bank(cx: &Context, stamp: Stamp, amount: i32) -> Result<()> {
    let member = cx.require::<Character>(&begin(cx, stamp)?)?;
    let mut guild = cx.require::<Guild>(&member.guild.ok_or("you are in no guild")?)?;
    pay(cx, member, &mut guild.bank, amount.into())?;
    cx.update(&guild);
    Ok(())
}

/// Makes gold and goods out of nothing and then fails, so any trace of it upsets the totals.
#[call]
pub fn failing(cx: &Context, stamp: Stamp) -> Result<()> {
    let me = begin(cx, stamp)?;
    let mut character = cx.require::<Character>(&me)?;
    character.gold += 1_000_000;
    cx.update(&character);
    cx.update(&cx.require::<Avatar>(&me)?.wounded(1));
    make_item(cx, me, 0, 1_000_000)?;
    Err("the spell fizzles".into())
}
