//! Sends numbered letters by HTTP, and keeps what comes back. Tests use it too.

use worldkeep_module::http::{Request, secret};
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Answer {
    #[key]
    pub id: u64,
    pub letter: u32,
    /// 0 if no answer came.
    pub status: u16,
    pub bytes: u32,
    /// The start of the body, or the error.
    pub text: String,
}

/// Each letter's body is its number, padded to `bytes`.
#[call]
pub fn send(cx: &Context, url: String, first: u32, count: u32, bytes: u32) -> Result<()> {
    for letter in first..first + count {
        let mut body = letter.to_string().into_bytes();
        body.resize(body.len().max(bytes as usize), b' ');
        let request = Request::post(&url).header("authorization", "Bearer " + secret("KEY"));
        cx.fetch(request.body(body), &Keep { letter })?;
    }
    Ok(())
}

#[call(timer)]
fn keep(cx: &Context, letter: u32) {
    let (status, body) = match cx.response() {
        Ok(response) => (response.status, response.body),
        Err(error) => (0, error.into_bytes()),
    };
    cx.insert(&Answer {
        id: cx.next_id::<Answer>(),
        letter,
        status,
        bytes: body.len() as u32,
        text: String::from_utf8_lossy(&body[..body.len().min(200)])
            .trim()
            .into(),
    });
}

module! { tables: [Answer], calls: [Send, Keep] }
