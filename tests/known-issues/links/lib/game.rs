//! A counter with a hash chain, a count for each player, shouts of any size, and private ballast.
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Head {
    #[key]
    pub id: u32,
    pub n: u64,
    pub hash: u64,
}
#[table(public)]
pub struct Player {
    #[key]
    pub who: Identity,
    pub calls: u64,
    pub echo: Vec<u8>,
}
#[event(public)]
pub struct Shout {
    pub room: u32,
    pub n: u64,
    pub text: Vec<u8>,
}
#[table]
pub struct Blob {
    #[key]
    pub id: u32,
    pub data: Vec<u8>,
}

fn noise(mut state: u64, bytes: u32) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes as usize + 8);
    while out.len() < bytes as usize {
        state = state
            .wrapping_mul(6364136223846793005)
            .wrapping_add(1442695040888963407);
        out.extend_from_slice(&state.to_le_bytes());
    }
    out.truncate(bytes as usize);
    out
}

/// Returns the caller's count of calls.
#[call]
pub fn put(
    cx: &Context,
    room: u32,
    blob: u32,
    blob_bytes: u32,
    echo_bytes: u32,
    shout_bytes: u32,
    pad: Vec<u8>,
) -> Result<u64> {
    let head = cx.get::<Head>(&room).unwrap_or(Head {
        id: room,
        n: 0,
        hash: 0,
    });
    let n = head.n + 1;
    cx.upsert(&Head {
        id: room,
        n,
        hash: (head.hash ^ cx.now().0 as u64 ^ pad.len() as u64).wrapping_mul(0x9E3779B97F4A7C15)
            >> 12,
    });
    let calls = cx.get::<Player>(&cx.caller()).map_or(0, |it| it.calls) + 1;
    cx.upsert(&Player {
        who: cx.caller(),
        calls,
        echo: noise(calls, echo_bytes),
    });
    if blob_bytes > 0 {
        cx.upsert(&Blob {
            id: blob,
            data: noise(n ^ u64::from(room) << 40, blob_bytes),
        });
    }
    if shout_bytes > 0 {
        cx.emit(&Shout {
            room,
            n,
            text: noise(n, shout_bytes),
        });
    }
    Ok(calls)
}

#[call(admin, deadline_ms = 1000, writes_mib = 8)]
pub fn fill(cx: &Context, first: u32, count: u32, bytes: u32) {
    for id in first..first + count {
        cx.upsert(&Blob {
            id,
            data: noise(cx.now().0 as u64 + u64::from(id), bytes),
        });
    }
}

module! { tables: [Head, Player, Shout, Blob], calls: [Put, Fill] }
