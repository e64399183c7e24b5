//! One host's secrets. They are read for each attempt, so a changed file needs no restart.
//!
//! Only whole secrets are sought. Nothing tells which part of one is public, and honest answers repeat that part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE, Engine};
use worldkeep_config::SecretSource;
use worldkeep_logic::outgoing::{escape, stand_in};
use worldkeep_writer::{AttemptError, AttemptResult};

use super::escapes;
use super::wide_text::Wide;

/// As in JSON that quotes JSON that quotes a URL.
const ESCAPE_LAYERS_MAX: usize = 3;
/// A text can take 80 passes, on the thread that sends. Other attempts go on between those of a longer one.
const UNINTERRUPTED_BYTES_MAX: usize = 4 << 10;
/// A shorter text may be an ordinary word.
pub(super) const DISTINCT_BYTES_MIN: usize = 8;
/// The Base64 or hex of a shorter secret would turn up by chance, in a large response that is full of such digits.
const ENCODED_BYTES_MIN: usize = 6;
/// A password of only these is no secret, as in `KEY:api_token`.
const FIXED_WORDS: [&str; 8] = ["", "x", "api", "auth", "oauth", "basic", "key", "token"];

/// Tells the game that a response is not as the service sent it, and names the secrets.
const REMOVED_HEADER: &str = "worldkeep-removed-secrets";

/// Names and values.
pub(super) struct Secrets {
    pub present: Vec<(String, String)>,
    /// They are only sought.
    pub former: Vec<(String, String)>,
}

impl Secrets {
    pub fn read(sources: &BTreeMap<String, SecretSource>) -> Result<Secrets, String> {
        let mut secrets = Vec::new();
        for (name, source) in sources {
            let value = match source {
                SecretSource::File(path) => {
                    std::fs::read_to_string(path).map_err(|it| format!("{}: {it}", path.display()))
                }
                // The variable's own error would quote it.
                SecretSource::Env(variable) => std::env::var(variable)
                    .map_err(|_| format!("the variable {variable} is not set")),
            };
            let value = value.map_err(|problem| format!("the secret `{name}`: {problem}"))?;
            match value.trim_start_matches('\u{feff}').trim() {
                "" => return Err(format!("the secret `{name}` is empty")),
                value => secrets.push((name.clone(), value.to_owned())),
            }
        }
        Ok(Secrets {
            present: secrets,
            former: Vec::new(),
        })
    }

    pub fn get(&self, name: &str) -> Option<String> {
        let found = self.present.iter().find(|(each, _)| each == name);
        found.map(|(_, value)| value.clone())
    }

    /// Hosts quote keys in their errors and redirects, and the result goes into the log.
    pub async fn remove_from(&self, mut result: AttemptResult) -> AttemptResult {
        let forms = self.forms();
        match &mut result {
            _ if forms.0.is_empty() => {}
            Ok(response)
            | Err(AttemptError::TooLarge(response) | AttemptError::Unreadable(response, _)) => {
                for (name, value) in &mut response.headers {
                    forms.clean(name).await;
                    forms.clean(value).await;
                }
                let body = forms.cleaned(&response.body).await;
                if std::mem::replace(&mut response.body, body).len() != response.body.len() {
                    response
                        .headers
                        .retain(|(name, _)| name != "content-length");
                }
                if let names @ [_, ..] = &forms.names_found()[..] {
                    (response.headers).insert(0, (REMOVED_HEADER.into(), names.join(", ")));
                }
            }
            Err(AttemptError::Passing(error) | AttemptError::Final(error)) => {
                forms.clean(error).await
            }
        }
        result
    }

    fn forms(&self) -> Forms<'_> {
        let forms = (self.present.iter().chain(&self.former)).flat_map(|(name, value)| {
            forms_of(value).into_iter().map(|text| Form {
                name,
                text,
                is_found: AtomicBool::new(false),
            })
        });
        Forms(forms.collect())
    }
}

/// A text that gives a secret away.
struct Form<'a> {
    name: &'a str,
    text: Vec<u8>,
    is_found: AtomicBool,
}

struct Forms<'a>(Vec<Form<'a>>);

impl Forms<'_> {
    fn names_found(&self) -> Vec<&str> {
        let found = self.0.iter().filter(|it| it.is_found.load(Relaxed));
        Vec::from_iter(BTreeSet::from_iter(found.map(|it| it.name)))
    }

    async fn clean(&self, text: &mut String) {
        *text = String::from_utf8_lossy(&self.cleaned(text.as_bytes()).await).into();
    }

    async fn cleaned(&self, text: &[u8]) -> Vec<u8> {
        let mut text = text.to_vec();
        for wide in Wide::possible(&text) {
            let narrow = wide.decode(&text);
            let found = self.find(&narrow.text, ESCAPE_LAYERS_MAX).await;
            let found = (found.into_iter()).map(|(place, name)| (narrow.origin(place), name));
            text = replaced(&text, found.collect(), |it| wide.encode(&it));
        }
        let found = self.find(&text, ESCAPE_LAYERS_MAX).await;
        replaced(&text, found, String::into_bytes)
    }

    fn find_plain(&self, text: &[u8]) -> Vec<(Range<usize>, &str)> {
        let mut found = Vec::new();
        for form in &self.0 {
            for start in memchr::memmem::find_iter(text, &form.text) {
                form.is_found.store(true, Relaxed);
                found.push((start..start + form.text.len(), form.name));
            }
        }
        found
    }

    async fn find(&self, text: &[u8], layers: usize) -> Vec<(Range<usize>, &str)> {
        if text.len() > UNINTERRUPTED_BYTES_MAX {
            tokio::task::yield_now().await;
        }
        let mut found = self.find_plain(text);
        if let Some(line) = escapes::unwrapped(text) {
            for (place, name) in self.find_plain(&line.text) {
                let Range { start, end } = line.origin(place);
                found.push((end - text[start..end].trim_ascii_start().len()..end, name));
            }
        }
        if layers > 0 {
            for reading in escapes::readings(text) {
                let inner = Box::pin(self.find(&reading.text, layers - 1)).await;
                found.extend(
                    inner
                        .into_iter()
                        .map(|(place, name)| (reading.origin(place), name)),
                );
            }
        }
        found
    }
}

/// Puts each secret's stand-in in its places, as `spell` writes it.
fn replaced(
    text: &[u8],
    mut found: Vec<(Range<usize>, &str)>,
    spell: impl Fn(String) -> Vec<u8>,
) -> Vec<u8> {
    // One secret may begin with another.
    found.sort_by_key(|(place, _)| (place.start, std::cmp::Reverse(place.end)));
    let (mut cleaned, mut done) = (Vec::with_capacity(text.len()), 0);
    for (place, name) in found {
        if place.start >= done {
            cleaned.extend(&text[done..place.start]);
            cleaned.extend(spell(stand_in(name)));
        }
        done = done.max(place.end);
    }
    cleaned.extend(&text[done..]);
    cleaned
}

fn forms_of(secret: &str) -> BTreeSet<Vec<u8>> {
    let key = without_scheme(secret);
    let (mut forms, login) = (BTreeSet::<Vec<u8>>::new(), basic_login(key));
    let parts = login.iter().flat_map(|it| [secret_half(it), it]);
    for text in parts
        .chain([key])
        .filter(|it| it.len() >= DISTINCT_BYTES_MIN)
        .chain([secret])
    {
        let bytes = text.as_bytes();
        // A form spells a space as `+`, and a host may take a `+` for one.
        forms.extend([
            text.into(),
            text.replace(' ', "+").into(),
            text.replace('+', " ").into(),
        ]);
        // What looks like an escape in the secret is undone with those around it.
        forms.extend(escapes::readings(bytes).map(|it| it.text));
        // A host may read or write Latin-1.
        forms.insert(String::from_iter(text.bytes().map(char::from)).into());
        forms.extend(
            text.chars()
                .map(u8::try_from)
                .collect::<Result<Vec<_>, _>>(),
        );
        if bytes.len() >= DISTINCT_BYTES_MIN {
            forms.extend([text.to_lowercase(), text.to_uppercase()].map(Vec::from));
        }
        if bytes.len() >= ENCODED_BYTES_MIN {
            // A host may encode the request as it was sent.
            for sent in [text, &escape(text)] {
                forms.extend([hex::encode(sent), hex::encode_upper(sent)].map(Vec::from));
                forms.extend(in_base64(sent.as_bytes()));
            }
        }
    }
    forms
}

/// A secret may be a whole `Authorization` header, whose scheme a host does not quote.
fn without_scheme(secret: &str) -> &str {
    let is_scheme = |word: &str| {
        ["bearer", "basic"]
            .iter()
            .any(|it| it.eq_ignore_ascii_case(word))
    };
    match secret.split_once(' ') {
        Some((word, key)) if is_scheme(word) => key,
        _ => secret,
    }
}

/// The `user:password` of a secret for Basic authentication.
fn basic_login(secret: &str) -> Option<String> {
    let login = String::from_utf8(BASE64_STANDARD.decode(secret).ok()?).ok()?;
    login.contains(':').then_some(login)
}

/// Many services take a generated key as the user, and a fixed word or nothing as the password.
/// Honest answers have the other half, so it must stay.
fn secret_half(login: &str) -> &str {
    let (user, password) = login.split_once(':').expect("a login");
    let mut words = password.split(['-', '_']);
    match words.all(|word| FIXED_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word))) {
        true => user,
        false => password,
    }
}

/// By itself, and as the digits that it alone decides wherever it lies in a longer text.
fn in_base64(bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut forms = Vec::new();
    for alphabet in [BASE64_STANDARD, BASE64_URL_SAFE] {
        forms.push(alphabet.encode(bytes).into());
        for before in 0..3 {
            let shifted = [&[0; 2][..before], bytes].concat();
            let own = (before * 8).div_ceil(6)..shifted.len() * 8 / 6;
            forms.push(alphabet.encode(shifted)[own].into());
        }
    }
    forms
}

#[cfg(test)]
mod tests {
    use super::*;

    fn secrets_of(present: Vec<(String, String)>) -> Secrets {
        let former = Vec::new();
        Secrets { present, former }
    }

    #[tokio::test]
    async fn a_secret_is_removed_however_a_url_or_json_spells_it() {
        let secrets = [("LONG", "a/b c%25"), ("SHORT", "a/b")];
        let secrets = secrets_of(secrets.map(|(name, it)| (name.into(), it.into())).into());
        for (text, expected) in [
            ("aa/b c%25a/b", "a~LONG~~SHORT~"),
            ("?k=a%2fb+c%2525&", "?k=~LONG~&"),
            (r#"{"k":"a\/b\u0020c%25"}"#, r#"{"k":"~LONG~"}"#),
            ("a%2Fc a/ a%2", "a%2Fc a/ a%2"),
        ] {
            assert_eq!(
                secrets.forms().cleaned(text.as_bytes()).await,
                expected.as_bytes()
            );
        }
    }

    #[tokio::test]
    async fn only_the_secret_half_of_a_login_is_removed() {
        let key = "correcthorsebattery";
        for login in [
            "KEY:",
            "KEY:X",
            "KEY:api_token",
            "KEY:x-oauth-basic",
            "api:KEY",
            "AC0123456789abcdef0123456789:KEY",
        ] {
            let secret = BASE64_STANDARD.encode(login.replace("KEY", key));
            let secrets = secrets_of(vec![("K".into(), secret)]);
            let text = login.replace(':', " and ");
            let cleaned = secrets
                .forms()
                .cleaned(text.replace("KEY", key).as_bytes())
                .await;
            assert_eq!(
                String::from_utf8_lossy(&cleaned),
                text.replace("KEY", "~K~")
            );
        }
    }

    async fn cleaned(secret: &str, text: &str) -> String {
        let secrets = secrets_of(vec![("K".into(), secret.into())]);
        String::from_utf8(secrets.forms().cleaned(text.as_bytes()).await).unwrap()
    }

    const KEY: &str = "Zq81mXv0/Lp4Rt7Yw2+Kd9Hs3Bn6Fc";

    #[tokio::test]
    async fn an_answer_that_shares_only_a_part_of_a_secret_stays_as_it_is() {
        const CLAIMS: &str = "eyJhbGciOiJIUzI1NiJ9.eyJpc3MiOiJzaG9wIn0.";
        for secret in [
            format!("Key_{KEY}_acct_1HxAbCdEfGhIjKlM"),
            format!("Bearer {CLAIMS}{KEY}"),
            format!("https://hooks.chat.example/services/T0123/{KEY}"),
            format!("-----BEGIN PRIVATE KEY-----\n{KEY}\n-----END PRIVATE KEY-----"),
            format!("123456789012345|{KEY}"),
        ] {
            for public in secret.split(KEY) {
                for honest in [public.into(), escape(public), hex::encode(public)] {
                    assert_eq!(cleaned(&secret, &honest).await, honest);
                }
            }
            assert_eq!(cleaned(&secret, &format!("[{secret}]")).await, "[~K~]");
        }
    }

    #[tokio::test]
    async fn a_key_is_removed_without_the_scheme_that_its_secret_begins_with() {
        let login = BASE64_STANDARD.encode(format!("game-client:{KEY}"));
        for secret in [format!("Bearer {KEY}"), format!("basic {login}")] {
            let text = format!("Bearer game-client {KEY}");
            assert_eq!(cleaned(&secret, &text).await, "Bearer game-client ~K~");
        }
    }

    #[tokio::test]
    async fn a_secret_is_removed_from_utf_16_and_32_which_stay_valid() {
        let spellings: [fn(&str) -> Vec<u8>; 4] = [
            |it| it.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            |it| it.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            |it| {
                it.chars()
                    .flat_map(|it| u32::from(it).to_le_bytes())
                    .collect()
            },
            |it| {
                it.chars()
                    .flat_map(|it| u32::from(it).to_be_bytes())
                    .collect()
            },
        ];
        for secret in [KEY, "pä/ss€😀"] {
            let secrets = secrets_of(vec![("K".into(), secret.into())]);
            for (number, spell) in spellings.iter().enumerate() {
                for around in ["KEY", "\u{feff}<a>KEY</a>", "鍵😀KEY鍵KEY"] {
                    for quoted in [secret.into(), escape(secret), hex::encode(secret)] {
                        for before in [&b""[..], b"odd"].into_iter().take(2 - number / 2) {
                            let with = |it| [before, &spell(&around.replace("KEY", it))].concat();
                            let cleaned = secrets.forms().cleaned(&with(&quoted)).await;
                            assert_eq!(cleaned, with("~K~"), "{number} {around} {quoted}");
                        }
                    }
                }
            }
        }
        let binary = Vec::from_iter((0..9_999u32).map(|it| (it * it / 7 % 4 * 85) as u8));
        let secrets = secrets_of(vec![("K".into(), KEY.into())]);
        assert_eq!(secrets.forms().cleaned(&binary).await, binary);
    }

    #[tokio::test]
    async fn a_secret_is_removed_in_each_common_encoding() {
        for (secret, text, expected) in [
            ("päss", r"[p\u00e4ss]", "[~K~]"),
            ("a\t€😀", r"[a\t\u20AC\ud83d\ude00]", "[~K~]"),
            (
                "päss",
                r"[p\u00c3\u00a4ss p\xc3\xa4ss p%E4ss]",
                "[~K~ ~K~ ~K~]",
            ),
            ("päss", r"[p\\u00e4ss p%25C3%25A4ss]", "[~K~ ~K~]"),
            (
                "a&'ä",
                r"[a&amp;&#x27;&#228; a\u0026amp;'%C3%A4]",
                "[~K~ ~K~]",
            ),
            ("password", "[cGFzc3dvcmQ= 70617373776F7264]", "[~K~ ~K~]"),
            ("s3cret", "[czNjcmV0 733363726574]", "[~K~ ~K~]"),
            ("password", "a2V5PXBhc3N3b3JkJg==", "a2V5PX~K~Jg=="),
            ("password", "[cGFzc3\r\n dvcmQ=]", "[~K~]"),
            ("password", r"[cGFzc3\ndvcmQ=]", "[~K~]"),
            ("pass/word", "[cGFzcyUyRndvcmQ=]", "[~K~]"),
            ("a/+=ä", "[a&sol;&plus;&equals;&auml;]", "[~K~]"),
            ("password", "\npassword\n", "\n~K~\n"),
            ("YW5uOnBhc3N3b3Jk", "ann has no password", "ann has no ~K~"),
            (
                "päss",
                r"\ud83d \u00 &#99999999; %",
                r"\ud83d \u00 &#99999999; %",
            ),
        ] {
            let secrets = secrets_of(vec![("K".into(), secret.into())]);
            let cleaned = secrets.forms().cleaned(text.as_bytes()).await;
            assert_eq!(String::from_utf8_lossy(&cleaned), expected);
        }
    }
}
