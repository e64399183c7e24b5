//! The bytes of records, written out from `docs/internals/records.md`. A change here is a new format version.

use crate::history::{ACCOUNTS, CALL, EVENTS, schema};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, RequestId, StreamId, Timestamp};
use worldkeep_state::{Attachment, Cause, Session, SessionStatus, Transaction, Undo, World};

#[test]
fn causes_are_written_as_documented() {
    let mut world = World::with_schema(schema());
    let mut check = |cause: Cause<'_>, expected: &[u8]| {
        let mut written = Vec::new();
        world.record(&cause, &mut Undo::default(), &mut written);
        assert_eq!(written, [expected, &[0]].concat(), "{cause:?}");
    };
    let stream = StreamId(1);
    let attachment = Attachment {
        node_boot: 8,
        connection: 9,
    };
    let session = Session {
        stream,
        owner: Identity([7; 16]),
        admin: false,
        presence: true,
        epoch: 3,
        attachment,
        status: SessionStatus::Lingering(Timestamp(2)),
    };
    let request = |sequence, call| Cause::Request {
        request: RequestId { stream, sequence },
        acknowledged: 0,
        call,
        outcome: b"ok",
    };
    let too_large = CloseReason::TooLarge { limit: 4 };

    check(Cause::Time(Timestamp(100)), &[1, 200, 1]);
    let fields = [&[4, 1][..], &[7; 16], &[0, 1, 3, 8, 9, 1, 4]];
    check(Cause::Session(session), &fields.concat());
    check(request(1, Some(CALL)), &[2, 1, 0, 1, 1, 1, 2, b'o', b'k']);
    check(request(2, None), &[2, 0, 1, 2, 2, 2, b'o', b'k']);
    check(Cause::Timer(CALL), &[3, 0]);
    check(Cause::OpenRefused(attachment, too_large), &[5, 8, 9, 2, 4]);
    check(Cause::Acknowledge(stream, 2), &[6, 1, 2]);
    let discard = worldkeep_protocol::Discard {
        through: 9,
        except: vec![3],
    };
    check(Cause::Discard(stream, discard), &[22, 1, 9, 1, 3]);
    check(Cause::Forget(stream), &[7, 1]);
    check(Cause::Piece(b"w"), &[8, 1, b'w']);
    check(Cause::Stage, &[9]);
    check(Cause::Unstage, &[10]);
    check(Cause::Purge, &[30]);
}

#[test]
fn operations_are_written_as_documented() {
    let mut world = World::with_schema(schema());
    let mut check = |write: fn(&mut Transaction<'_>), expected: &[u8]| {
        let (mut undo, mut written) = (Undo::default(), Vec::new());
        let mut transaction = world.begin(&mut undo);
        write(&mut transaction);
        transaction.commit(&Cause::Timer(CALL), &mut written);
        assert_eq!(written, [&[0x83, 0], expected, &[0]].concat());
    };
    check(|it| it.insert(ACCOUNTS, &[5, 6, 0]).unwrap(), &[1, 5, 6, 0]);
    check(
        |it| it.update(ACCOUNTS, &[5, 7, 0]).unwrap(),
        &[2, 5, 0b010, 7],
    );
    check(|it| assert!(it.delete(ACCOUNTS, &[5]).unwrap()), &[3, 5]);
    check(
        |it| it.emit(EVENTS, &[5, 6, 0]).unwrap(),
        &[1 << 3 | 4, 5, 6, 0],
    );
    check(|it| it.set_tag(b"ab").unwrap(), &[2 << 3 | 5, b'a', b'b']);
}
