//! Calls, and what keeps them across a restart.

use std::ffi::c_char;
use std::sync::Arc;
use std::time::Duration;

use worldkeep_client::{Client, Error, Publish, Ticket};
use worldkeep_schema::{CallDef, Codec, RequestId, StreamId, Value};

use crate::client::{ask, enter, tell, wk_client};
use crate::ffi::{Fallible, return_bytes, slice, text, wk_bytes};

/// Zero is the default of each field.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct wk_call_options {
    /// It comes back with the outcome, also after a save and a restart.
    pub label: u64,
    /// The world refuses the call if it cannot run it within this time.
    pub expires_micros: u64,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct wk_request {
    pub stream: u64,
    pub sequence: u64,
}

fn call(
    client: &mut Client,
    call: &Arc<CallDef>,
    arguments: Vec<u8>,
    options: Option<&wk_call_options>,
) -> Fallible<u64> {
    let options = options.copied().unwrap_or_default();
    let patience = Some(Duration::from_micros(options.expires_micros)).filter(|it| !it.is_zero());
    Ok(client
        .call_described(call, arguments, options.label, patience)?
        .0)
}

/// Makes one of the bindings' calls, with encoded arguments. Returns the ticket of its `WK_FINISHED`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_call(
    client: Option<&wk_client>,
    name: *const c_char,
    arguments: wk_bytes,
    options: Option<&wk_call_options>,
) -> u64 {
    enter(client, |it| {
        let name = text(name)?;
        let own = (it.bindings.calls.get(name))
            .ok_or_else(|| format!("the bindings have no call `{name}`"))?;
        it.with(|client| call(client, own, arguments.get().into(), options))
    })
}

/// The same with a JSON object. A call that the bindings lack can be made once the client is live.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_call_json(
    client: Option<&wk_client>,
    name: *const c_char,
    arguments: *const c_char,
    options: Option<&wk_call_options>,
) -> u64 {
    enter(client, |it| {
        let name = text(name)?;
        let worlds = |client: &mut Client| -> Fallible<_> {
            let schema = client
                .schema()
                .ok_or("the world's calls are not known until the client is live")?;
            Ok(Arc::new(
                schema
                    .call_known_as(name)
                    .ok_or_else(|| Error::UnknownCall(name.into()))?
                    .clone(),
            ))
        };
        let own = (it.bindings.calls.get(name).cloned()).map_or_else(|| it.with(worlds), Ok)?;
        let encode = || -> Fallible<_> {
            let (ty, mut encoded) = (own.arguments_type(), Vec::new());
            let json = serde_json::from_str(
                Some(text(arguments)?)
                    .filter(|it| !it.is_empty())
                    .unwrap_or("{}"),
            )?;
            worldkeep_schema::check_arrays(&json, &ty, "", &own.gone)?;
            Value::from_json(&json, &ty)?.write(&ty, &mut encoded)?;
            Ok(encoded)
        };
        let encoded = encode().map_err(|error| Error::BadArguments {
            call: name.into(),
            problem: error.to_string(),
        })?;
        it.with(|client| call(client, &own, encoded, options))
    })
}

/// The call still finishes: as refused, unless a copy got through. False if it has finished already.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_cancel(client: Option<&wk_client>, ticket: u64) -> bool {
    tell(client, |it| it.cancel(Ticket(ticket)))
}

/// Asks about a request of this identity. Returns the ticket of its `WK_FOUND`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_lookup(client: Option<&wk_client>, request: wk_request) -> u64 {
    let (stream, sequence) = (StreamId(request.stream), request.sequence);
    tell(client, |it| it.lookup(RequestId { stream, sequence }).0)
}

/// What another process needs to finish the pending calls, each at most once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_save(client: Option<&wk_client>) -> wk_bytes {
    ask(client, |it| {
        Ok(return_bytes(
            it.save().ok_or("there is nothing to save")?.to_bytes(),
        ))
    })
}

/// Lets the world forget the outcomes that have been reported.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_acknowledge(client: Option<&wk_client>) {
    tell(client, Client::acknowledge)
}

/// For administrators. `consent` names the losses that are agreed to. It finishes as a call does.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn wk_publish(
    client: Option<&wk_client>,
    wasm: wk_bytes,
    consent: *const *const c_char,
    consent_count: usize,
) -> u64 {
    ask(client, |it| {
        let consent = slice(consent, consent_count)
            .iter()
            .map(|name| Ok(text(*name)?.into()));
        let publish = Publish {
            module: wasm.get().into(),
            allow_data_loss: false,
            dry_run: false,
        };
        Ok(it
            .publish_with_consent(publish, consent.collect::<Fallible<_>>()?)?
            .0)
    })
}
