//! Tells a connection that failed from an answer that came and cannot be read. Asking again would
//! only repeat the service's work, and bring the same answer.

use std::error::Error;
use std::io::{self, ErrorKind};

use h2::Reason;
use tokio_rustls::rustls;
use worldkeep_logic::outgoing::Response;
use worldkeep_writer::AttemptError;

type Cause = dyn Error + 'static;

/// For an error from before the answer's status is known.
pub(super) fn of_head(error: &Cause) -> AttemptError {
    let unreadable = || format!("an answer came, but cannot be read: {}", root(error));
    match (find::<hyper::Error>(error), malformed_http2(error)) {
        (Some(http1), _) if http1.is_parse_too_large() => {
            AttemptError::Final("the answer's headers are too many or too long".into())
        }
        (Some(http1), _) if http1.is_parse() => AttemptError::Final(unreadable()),
        // It may have been the answer to another request on the same connection, and HTTP/1.1 may do better.
        (_, Some(_)) => AttemptError::Passing(unreadable()),
        _ => AttemptError::Passing(in_words(error)),
    }
}

/// For an error in the body that follows `head`.
pub(super) fn of_body(error: &Cause, head: &Response, ends_with_connection: bool) -> AttemptError {
    // Many services end every such answer so. But it may be cut short, and half a secret would not be found.
    let lacks_alert = |it: &io::Error| it.kind() == ErrorKind::UnexpectedEof;
    if ends_with_connection && find(error).is_some_and(lacks_alert) {
        let problem = "may be cut short, since it has no length and no TLS closure alert ended it";
        return AttemptError::Unreadable(head.clone(), problem.into());
    }
    let is_invalid = |it: &io::Error| {
        matches!(it.kind(), ErrorKind::InvalidInput | ErrorKind::InvalidData)
            && !it
                .get_ref()
                .is_some_and(|inner| inner.is::<rustls::Error>())
    };
    let (status, cause) = (head.status, root(error));
    match find(error).is_some_and(is_invalid)
        || malformed_http2(error).is_some_and(h2::Error::is_reset)
    {
        true => AttemptError::Unreadable(head.clone(), format!("cannot be read: {cause}")),
        false => AttemptError::Passing(format!(
            "the answer, with status {status}, broke off: {cause}"
        )),
    }
}

/// The error with which this side gave up a stream or a connection because of what it was sent.
pub(super) fn malformed_http2(error: &Cause) -> Option<&h2::Error> {
    find::<h2::Error>(error).filter(|it| {
        it.is_library() && !matches!(it.reason(), Some(Reason::NO_ERROR | Reason::CANCEL))
    })
}

pub(super) fn in_words(error: &Cause) -> String {
    format!("error sending request: {}", root(error))
}

fn find<T: Error + 'static>(error: &Cause) -> Option<&T> {
    causes(error).find_map(|it| it.downcast_ref())
}

fn root(error: &Cause) -> &Cause {
    causes(error).last().unwrap_or(error)
}

fn causes(error: &Cause) -> impl Iterator<Item = &Cause> {
    std::iter::successors(Some(error), |&cause| cause.source())
}
