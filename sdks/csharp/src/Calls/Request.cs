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
        /// <summary>It holds even if <see cref="Clock.Now"/> stops in a sleep.</summary>
        public Expiry? ExpiresAtLatest;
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
        /// <summary>
        /// Its version did not serve it when it was first sent or saved, as when the client was shipped ahead of its module. It
        /// then follows the world's versions, and is told which one answered.
        /// </summary>
        public bool Floats;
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
        /// <summary>It was answered in a version whose types are not known.</summary>
        private bool isUnreadable;
        /// <summary>An SDK of 0.3.0 has sent it to a version that answers in the call's own types.</summary>
        private bool hasFlippedMark;

        public bool HasNumber => Id.Sequence != 0;

        public bool IsPublish => Signature == Publish.Signature;

        public bool IsCallToRun => Intent == Intent.Run && !IsPublish;

        /// <summary>Whether it may have run on a stream that is now gone.</summary>
        public bool IsInDoubt => MayHaveRun || DateTime.UtcNow - SavedOn > SaveAgeMax;

        /// <summary>False if its number is that of a cancellation which only keeps its place among the calls.</summary>
        public bool HasOwnId => Intent is Intent.Run or Intent.Cancel;

        /// <summary>The ID by which the game knows it, or `0-0`.</summary>
        public RequestId ReportedId => HasOwnId ? Id : FormerId;

        public WantedBy WantedBy => IsIdTaken ? WantedBy.AnotherClient : Label != 0 || WasSaved ? WantedBy.Game : WantedBy.Nobody;

        /// <summary>Whether the game has shown that it will ask for the outcome, however late.</summary>
        public bool MustBeTaken => Label != 0;

        /// <summary>SDKs of 0.3.0 send a call under this mark if it goes to a later version than its saves name.</summary>
        private static ulong Flipped(ulong mark) => mark ^ (1 << 30);

        /// <summary>For one that has a number.</summary>
        public void Welcomed(Welcome welcome, Catalog catalog)
        {
            // A client with the same save may have sent it.
            MayHaveRun |= Id.Sequence < welcome.NextSequence;
            ulong? marked = welcome.MarkOfOutcome(Id.Sequence);
            // Any twin's connection came after the stream's first.
            IsIdTaken = marked is ulong mark && mark != Flipped(Mark) && (Mark == 0 ? mark != 1 && welcome.Mark > 2 : mark != Mark);
            if (!HasOwnId) return;
            hasFlippedMark = marked == Flipped(Mark);
            // A node of an earlier release names no version.
            if (marked != null) AnsweredIn(null, catalog);
        }

        /// <summary>Until a node has named the `id`, it may be any from the call's own on.</summary>
        public void AnsweredIn(uint? id, Catalog catalog)
        {
            if (!Floats) return;
            Target = catalog?.WithId(Signature, id) ?? Target;
            isUnreadable = Target == null || Target.Id != (id ?? catalog?.Current(Signature)?.Id);
        }

        /// <summary>A call that may have an outcome in the version that it has asked for only learns how that has grown.</summary>
        public void Adapt(Catalog catalog)
        {
            if (catalog == null || IsPublish) return;
            if (MayHaveRun || SavedOn != null)
            {
                Target = catalog.WithId(Signature, Target?.Id) ?? Target;
                return;
            }
            Target = catalog.Current(Signature);
            Floats = Target?.IsNarrow == true || catalog.AnsweringAlike(Signature, Target, Body)?.Serves(Body) != true;
        }

        /// <summary>The rest of its message, after the mark. The version is found each time, since a publish may come between two.</summary>
        public void WriteAction(Writer writer, Catalog catalog, ServerClock clock)
        {
            if (IsCallToRun) WriteCall(writer, catalog, ExpiryBy(clock));
            else if (Intent == Intent.Run && Body != null) writer.Count((int)RequestAction.Publish).Raw(Body);
            else writer.Count((int)RequestAction.Refuse).Count((int)Refusal.Cancelled);
        }

        private void WriteCall(Writer writer, Catalog catalog, Expiry? expiry)
        {
            if (Floats) Target = catalog?.CurrentIfFitting(Signature, Target, Body) ?? Target;
            var target = catalog?.AnsweringAlike(Signature, Target, Body);
            (Target, isUnreadable) = (target ?? Target, false);
            byte[] arguments = target?.Convert(Body);
            writer.Count((int)(expiry == null ? RequestAction.Call : RequestAction.ExpiringCall));
            writer.Varint(arguments == null ? Catalog.NoSuchCall : target.Id).Bytes(arguments ?? Body);
            if (expiry != null) writer.Zigzag(expiry.Value.Micros);
            uint fingerprint = arguments == null ? 0 : catalog.Fingerprint(Signature, target, Body);
            bool isNarrowed = fingerprint != 0;
            if (isNarrowed || Floats || expiry?.CountedMillis > 0) writer.Varint(expiry?.CountedMillis ?? 0);
            if (isNarrowed || Floats) writer.Bool(Floats);
            if (isNarrowed) writer.Varint(fingerprint);
        }

        public void TakeFound(FoundAnswer answer, Catalog catalog)
        {
            var flipped = answer.OutcomeMarked(Flipped(MarkToLookUp.Value));
            (Found, hasFlippedMark, MarkToLookUp) = (flipped ?? answer.OutcomeMarked(MarkToLookUp.Value), flipped != null, null);
            AnsweredIn(answer.Call, catalog);
        }

        public Expiry? ExpiryBy(ServerClock clock)
        {
            var converted = Deadline is double deadline ? clock.Expiry(Clock.Now, deadline) : null;
            return converted == null || ExpiresAtLatest?.Micros < converted?.Micros ? ExpiresAtLatest : converted;
        }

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

        public Outcome Finish(WireOutcome wire, Catalog catalog)
        {
            // A cancellation is of the ID, whoever sent it.
            bool isCancelled = wire.Refusal == Refusal.Cancelled;
            // If this stream is gone too, the world may have been rolled back since the look-up.
            if (Intent == Intent.ReportUnknown) wire = wire == WireOutcome.Unknown ? wire : Found ?? WireOutcome.Unknown;
            else if (Intent == Intent.ReportOverloaded) wire = WireOutcome.Refused(Refusal.Overloaded);
            else if (IsIdTaken && !isCancelled) wire = Mark == 0 ? WireOutcome.Unknown : WireOutcome.IdTaken;
            var target = hasFlippedMark ? new Target(Signature, 0, Signature, Target?.Types.Present) : Target;
            var types = isUnreadable ? new Signature(Signature.Name, null, null, null) : target?.Types ?? Signature;
            // Only a call from a save is read by other bindings than it was made with.
            var history = Settle == null && !IsPublish ? catalog?.HistoryOf(Signature, Target?.Id, Floats) : null;
            var outcome = new Outcome(ReportedId, Label, types, wire, history);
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
        public void SaveLaterPart(Writer writer, Expiry? expiry)
        {
            writer.Bool(Target != null);
            Target?.Types.Value.Write(writer.Varint(Target.Id));
            Target?.Types.Error.Write(writer);
            writer.Bool(expiry != null);
            if (expiry != null) writer.Zigzag(expiry.Value.Micros);
        }

        public void RestoreLaterPart(Reader reader)
        {
            if (reader.Bool())
                Target = new Target(Signature, reader.U32(), new Signature("", null, WireType.Read(reader), WireType.Read(reader)));
            Signature.SavedId = Target?.Id;
            if (reader.Bool()) ExpiresAtLatest = new Expiry(reader.Zigzag(ulong.MaxValue), 0);
        }

        /// <summary>
        /// A save ends in a list with one of these for each call. SDKs of earlier releases refuse a save that has the list, and
        /// must, since they would misread the result of a call that floats.
        /// </summary>
        public void SaveSending(Writer writer, Expiry? expiry) => writer.Varint(expiry?.CountedMillis ?? 0).Bool(Floats);

        public void RestoreSending(Reader reader)
        {
            ulong countedMillis = reader.Varint();
            if (ExpiresAtLatest is Expiry saved) ExpiresAtLatest = new Expiry(saved.Micros, countedMillis);
            Floats = reader.Bool();
        }

        public static Request Restore(Reader reader, ulong stream)
        {
            ulong sequence = reader.Varint();
            var request = new Request { Label = reader.Varint(), Signature = Publish.Signature, MayHaveRun = sequence != 0, WasSaved = true };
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
