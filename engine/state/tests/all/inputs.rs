use worldkeep_protocol::Action;
use worldkeep_schema::{CallId, Codec, Reader, Refusal, StreamId};
use worldkeep_state::{CallInput, Input};

#[test]
fn the_borrowed_form_of_a_call_has_the_same_encoding() {
    let (stream, epoch, sequence, acknowledged) = (StreamId(300), 2, 7, 5);
    let request = |action| Input::Request {
        stream,
        epoch,
        sequence,
        acknowledged,
        mark: 1,
        weight: 1,
        action,
    };
    let borrowed = CallInput {
        stream,
        epoch,
        sequence,
        acknowledged,
        mark: 1,
        weight: 1,
        floats: false,
        fingerprint: 0,
        call: CallId(200),
        arguments: &[1, 2],
        expires: None,
    };
    let mut bytes = Vec::new();
    borrowed.encode(&mut bytes);
    assert_eq!(
        bytes,
        request(Action::Call {
            call: CallId(200),
            arguments: vec![1, 2]
        })
        .to_bytes()
    );
    assert_eq!(
        CallInput::read(&mut Reader::new(&bytes)),
        Ok(Some(borrowed))
    );

    for other in [
        request(Action::Refuse(Refusal::Cancelled)),
        Input::Alive { node_boot: 0 },
    ] {
        let bytes = other.to_bytes();
        assert_eq!(CallInput::read(&mut Reader::new(&bytes)), Ok(None));
    }
}
