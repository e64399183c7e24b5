using System;

namespace Worldkeep
{
    /// <summary>What is to become of a request that has no outcome yet. A save has these numbers.</summary>
    internal enum Intent
    {
        Run,
        Cancel,
        /// <summary>
        /// It may have run under another ID, as when it was saved before it had one. It is cancelled, which keeps its place among
        /// the calls, and finishes as unknown.
        /// </summary>
        ReportUnknown,
        /// <summary>Only in a save: the same, followed by the ID that it had on a stream that is gone.</summary>
        ReportUnknownAs,
        /// <summary>Its node's limit on calls kept it from an ID. It is cancelled, and finishes as `Overloaded`.</summary>
        ReportOverloaded,
    }

    /// <summary>A call or a publish without an outcome.</summary>
    internal sealed class Request
    {
        public static readonly CallDef<Unit, string, string> Publish =
            new CallDef<Unit, string, string>("", Codec.Unit, Codec.String, Codec.String);

        /// <summary>
        /// A stream is kept for an hour after its last use. So if it has expired this soon after a save, no other client with
        /// that save has run a call on it.
        /// </summary>
        private static readonly TimeSpan SaveAgeMax = TimeSpan.FromMinutes(30);

        /// <summary>The game's own. The arguments stay in it, and are converted for each attempt.</summary>
        public Signature Signature;
        /// <summary>Null if the world has no version that it fits.</summary>
        public Target Target;
        /// <summary>In the world's time. It holds even if <see cref="Clock.Now"/> stops in a sleep.</summary>
        public Timestamp? ExpiresAtLatest;
        /// <summary>By <see cref="Clock.Now"/>. It is converted for each sending, by all that is known by then.</summary>
        public double? Deadline;
        public Action<Predicted> Prediction;
        /// <summary>A call's arguments or an encoded publish. A save does not hold the latter, so it is null after one.</summary>
        public byte[] Body;
        public ulong Label;
        /// <summary>How many changes of queries were asked for before it.</summary>
        public long ChangesBefore;
        /// <summary>`0-0` until it has a number.</summary>
        public RequestId Id;
        /// <summary>Release 0.1.0 saved none, which is 0 here.</summary>
        public ulong Mark;
        /// <summary>The only identity that it may run under, once that is known.</summary>
        public Identity? Owner;
        public bool MayHaveRun;
        /// <summary>The link has read ahead for it, which it does once at most.</summary>
        public bool HasReadAhead;
        /// <summary>When a save first had it under its number. Its version must stay that of the save.</summary>
        public DateTime? SavedOn;
        public bool WasSaved;
        /// <summary>The outcome under its number is another request's, or may be if it has no mark.</summary>
        public bool IsIdTaken;
        /// <summary>It was last sent, or has its outcome, under <see cref="LaterMark"/>.</summary>
        public bool IsLaterVersion;
        /// <summary>Its save may be shared with an SDK of a7d56ffb, which takes that mark for another call's.</summary>
        public bool IsRestored;
        /// <summary>The ID under which a twin may have run it, on a stream that is gone.</summary>
        public RequestId FormerId;
        /// <summary>Set from when its stream is left to another client until a look-up has told what it did there.</summary>
        public ulong? MarkToLookUp;
        public bool IsLookupAsked;
        /// <summary>Its own outcome on that stream.</summary>
        public WireOutcome Found;
        public Intent Intent;
        /// <summary>Null if it comes from a save, so that nobody waits for it.</summary>
        public Action<Outcome, Exception> Settle;
        /// <summary>The game has had its outcome. That is only noted here, since a result may be read on any thread.</summary>
        public volatile bool IsTaken;

        public bool HasNumber => Id.Sequence != 0;

        public bool IsPublish => Signature == Publish.Signature;

        /// <summary>Whether it may have run on a stream that is now gone.</summary>
        public bool IsInDoubt => MayHaveRun || DateTime.UtcNow - SavedOn > SaveAgeMax;

        /// <summary>False if its number is that of a cancellation which only keeps its place among the calls.</summary>
        public bool HasOwnId => Intent is Intent.Run or Intent.Cancel;

        /// <summary>The ID by which the game knows it, or `0-0`.</summary>
        public RequestId ReportedId => HasOwnId ? Id : FormerId;

        public WantedBy WantedBy => IsIdTaken ? WantedBy.AnotherClient : Label != 0 || WasSaved ? WantedBy.Game : WantedBy.Nobody;

        /// <summary>Whether the game has shown that it will ask for the outcome, however late.</summary>
        public bool MustBeTaken => Label != 0;

        /// <summary>
        /// The mark of a call that goes to a later version than its saves name. It tells whoever loads one of them that the result
        /// is in the call's own types.
        /// </summary>
        public static ulong LaterMark(ulong mark) => mark ^ (1 << 30);

        /// <summary>For one that has a number.</summary>
        public void Welcomed(Welcome welcome)
        {
            // A client with the same save may have sent it.
            MayHaveRun |= Id.Sequence < welcome.NextSequence;
            ulong? marked = welcome.MarkOfOutcome(Id.Sequence);
            bool isLater = marked == LaterMark(Mark);
            if (HasOwnId) IsLaterVersion = isLater;
            // Any twin's connection came after the stream's first.
            IsIdTaken = marked is ulong mark && !isLater
                && (Mark == 0 ? mark != 1 && welcome.Mark > 2 : mark != Mark);
        }

        /// <summary>A call that may have an outcome in the version that it has asked for only learns how that has grown.</summary>
        public void Adapt(Catalog catalog) => Target = MayHaveRun || SavedOn != null
            ? catalog?.WithId(Signature, Target?.Id) ?? Target
            : catalog?.Current(Signature);

        public void TakeFound(Func<ulong, WireOutcome> outcomeMarked)
        {
            var later = outcomeMarked(LaterMark(MarkToLookUp.Value));
            (Found, IsLaterVersion, MarkToLookUp) = (later ?? outcomeMarked(MarkToLookUp.Value), later != null, null);
        }

        /// <summary>In microseconds.</summary>
        public long? Expires(ServerClock clock) => Deadline is double deadline && clock.Expiry(Clock.Now, deadline) is Timestamp time
            ? Math.Min(time.Micros, ExpiresAtLatest?.Micros ?? long.MaxValue)
            : ExpiresAtLatest?.Micros;

        /// <summary>Whether it should wait for another `Pong`, since it might be refused far too early.</summary>
        public bool AwaitsClock(ServerClock clock) => clock.IsVague && Deadline > Clock.Now;

        public void Cancel()
        {
            if (Intent == Intent.Run) Intent = Intent.Cancel;
        }

        /// <summary>Its stream is gone. It keeps its ID there, in saves too, unless that is another request's.</summary>
        public void ReportUnknown()
        {
            Prediction = null;
            if (HasOwnId) (Intent, FormerId) = (Intent.ReportUnknown, IsIdTaken && Mark != 0 ? default : Id);
        }

        public Outcome Finish(WireOutcome wire)
        {
            // A cancellation is of the ID, whoever sent it.
            bool isCancelled = wire.Refusal == Refusal.Cancelled;
            // If this stream is gone too, the world may have been rolled back since the look-up.
            if (Intent == Intent.ReportUnknown) wire = wire == WireOutcome.Unknown ? wire : Found ?? WireOutcome.Unknown;
            else if (Intent == Intent.ReportOverloaded) wire = WireOutcome.Refused(Refusal.Overloaded);
            else if (IsIdTaken && !isCancelled) wire = Mark == 0 ? WireOutcome.Unknown : WireOutcome.IdTaken;
            var target = IsLaterVersion ? new Target(Signature, 0, Signature, Target?.Types.LaterName) : Target;
            var outcome = new Outcome(ReportedId, Label, target?.Types ?? Signature, wire);
            Settle?.Invoke(outcome, null);
            return outcome;
        }

        public void Save(Writer writer)
        {
            writer.Varint(Id.Sequence).Varint(Label).Bool(!IsPublish);
            if (!IsPublish)
            {
                Signature.Arguments.Write(writer.String(Signature.Name));
                Signature.Value.Write(writer);
                Signature.Error.Write(writer);
                writer.Bytes(Body);
            }
            writer.Varint(Mark);
            if (FormerId.Sequence == 0) writer.Count((int)Intent);
            else writer.Count((int)Intent.ReportUnknownAs).Varint(FormerId.Stream).Varint(FormerId.Sequence);
        }

        /// <summary>Each call has this at the end of the save, unless an earlier release wrote it.</summary>
        public void SaveLaterPart(Writer writer, ServerClock clock)
        {
            writer.Bool(Target != null);
            Target?.Types.Value.Write(writer.Varint(Target.Id));
            Target?.Types.Error.Write(writer);
            long? expires = Expires(clock);
            writer.Bool(expires != null);
            if (expires is long time) writer.Zigzag(time);
        }

        public void RestoreLaterPart(Reader reader)
        {
            if (reader.Bool())
                Target = new Target(Signature, reader.U32(), new Signature("", null, WireType.Read(reader), WireType.Read(reader)));
            if (reader.Bool()) ExpiresAtLatest = new Timestamp(reader.Zigzag(ulong.MaxValue));
        }

        public static Request Restore(Reader reader, ulong stream)
        {
            ulong sequence = reader.Varint();
            var request = new Request { Label = reader.Varint(), Signature = Publish.Signature, MayHaveRun = sequence != 0, WasSaved = true };
            request.IsRestored = true;
            if (sequence != 0) request.Id = new RequestId(stream, sequence);
            if (reader.Bool())
            {
                request.Signature =
                    new Signature(reader.String(), WireType.Read(reader), WireType.Read(reader), WireType.Read(reader));
                request.Body = reader.Bytes();
            }
            (request.Mark, request.Intent) = (reader.Varint(), (Intent)reader.Variant(5));
            if (request.Intent == Intent.ReportUnknownAs)
                (request.Intent, request.FormerId) = (Intent.ReportUnknown, new RequestId(reader.Varint(), reader.Varint()));
            if (sequence == 0 && request.Intent == Intent.Run) request.Intent = Intent.ReportUnknown;
            return request;
        }
    }

    /// <summary>
    /// A call that has been made. Every way for it to end is a result. It has an error only if the client stops first: the
    /// call is then cancelled, but may have run.
    /// </summary>
    public sealed class PendingCall<TValue, TError> : Pending<Outcome<TValue, TError>>
    {
        private readonly Request request;

        internal PendingCall(Callbacks callbacks, Request request) : base(callbacks) => this.request = request;

        /// <summary>Known at once, or when the client is welcomed on a stream or its node's limit on calls has room.</summary>
        public RequestId? Request => request.ReportedId.Sequence != 0 ? request.ReportedId : (RequestId?)null;

        /// <summary>Stops it from being sent, or sent again. It finishes as refused unless a copy got through.</summary>
        public void Cancel() => request.Cancel();

        private protected override void OnTaken() => request.IsTaken = true;
    }
}
