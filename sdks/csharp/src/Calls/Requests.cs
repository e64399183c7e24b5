using System.Linq;

namespace Worldkeep
{
    /// <summary>Joins the stream, the pending calls and the kept outcomes, for what concerns more than one of them.</summary>
    /// <remarks>The other SDKs name it `Calls`, which is here the name of a generated class.</remarks>
    internal sealed class Requests
    {
        private static readonly byte[] SaveSignature = Reader.Utf8.GetBytes("worldkeep save 2");

        public readonly RequestStream Stream = new();
        public readonly PendingCalls Pending;
        public readonly KeptOutcomes Kept;
        private readonly ServerClock clock;
        /// <summary>The calls that a limit has refused since a node was last told.</summary>
        private uint untoldRefusals;
        private bool mayTellRefusals;

        public Requests(bool manualAcknowledge, ServerClock clock) =>
            (Pending, Kept, this.clock) = (new(Stream), new(Stream, manualAcknowledge), clock);

        public Catalog Catalog { get; private set; }

        /// <summary>Whether it is leaving, and no call depends on the stream any more.</summary>
        public bool MustLeaveNow => Stream.IsLeaving && Pending.Oldest?.HasNumber != true;

        /// <summary>Whether it is switching, and no outcome is still to come on this connection.</summary>
        public bool MustSwitchNow => Stream.IsSwitching && !Pending.AwaitsOutcome;

        public byte[] Save(HistoryMark? history)
        {
            Pending.NoteSaved();
            var requests = Kept.UnseenCalls().Concat(Pending.All).OrderBy(request => !request.HasNumber).ToArray();
            var writer = new Writer().Raw(SaveSignature);
            var calls = requests.Where(it => !it.IsPublish).Select(it => (Request: it, Expiry: it.ExpiryBy(clock))).ToArray();
            bool hasStream = Stream.BelongsInSave(requests.Any(request => request.HasNumber));
            Stream.SavePlace(writer, hasStream, Kept.Releasable(_ => true));
            HistoryMark.Write(writer, history).List(requests, request => request.Save(writer));
            foreach (var (call, expiry) in calls) call.SaveLaterPart(writer, expiry);
            Stream.SaveOwners(writer, hasStream);
            writer.List(calls, call => call.Request.SaveSending(writer, call.Expiry));
            return writer.ToArray();
        }

        /// <summary>Returns the save's history.</summary>
        public HistoryMark? Restore(byte[] save)
        {
            var reader = new Reader(save);
            if (!reader.Raw(SaveSignature.Length).SequenceEqual(SaveSignature))
                throw new DecodeException("it does not start like one");
            ulong stream = Stream.RestorePlace(reader);
            var history = HistoryMark.Read(reader);
            Pending.Restore(reader.List(r => Request.Restore(r, stream)));
            var calls = Pending.All.Where(request => !request.IsPublish).ToList();
            if (reader.Left > 0) calls.ForEach(call => call.RestoreLaterPart(reader));
            if (reader.Left > 0) Stream.RestoreOwners(reader);
            if (reader.Left > 0)
            {
                if (reader.Int() != calls.Count) throw new DecodeException("its end does not match its calls");
                foreach (var call in calls) call.RestoreSending(reader);
            }
            Kept.Restore();
            reader.Finish();
            return history;
        }

        public void UseCatalog(Catalog catalog)
        {
            Catalog = catalog;
            foreach (var request in Pending.All) request.Adapt(catalog);
        }

        public void Push(Request request)
        {
            request.Adapt(Catalog);
            Pending.Push(request);
        }

        /// <summary>Writes the next request that the window has room for.</summary>
        public bool WriteNext(Writer writer, Subscriptions subscriptions, Catalog catalog, out ulong sequence)
        {
            var request = Pending.FirstUnsent;
            sequence = request == null ? 0 : request.Id.Sequence;
            if (request?.HasNumber != true || request.MarkToLookUp != null || request.AwaitsClock(clock)) return false;
            if (subscriptions.HoldsUp(request, catalog) || !Kept.MakeRoomFor(sequence, Pending.Sent)) return false;
            Kept.WriteDiscard(writer);
            request.Adapt(catalog);
            Pending.NoteSent();
            bool isMarked = request.Mark != 0 && request.Mark != Stream.Epoch;
            writer.Start(ClientMessage.Request).Varint(request.Id.Sequence).Varint(Kept.Tell()).Bool(isMarked);
            if (isMarked) writer.Varint(request.Mark);
            request.WriteAction(writer, catalog, clock);
            writer.End();
            return true;
        }

        /// <summary>Whether the next request is a call that this schema lacks, or whose arguments or results do not fit it.</summary>
        public bool IsNextUnknownTo(Catalog catalog) => Pending.FirstUnsent is { IsCallToRun: true } request
            && catalog?.AnsweringAlike(request.Signature, request.Target, request.Body)?.Serves(request.Body) != true;

        /// <summary>The outcome of this request is about to come, in the version `id` of its call.</summary>
        public void AnsweredIn(ulong sequence, uint id) =>
            Pending.All.FirstOrDefault(request => request.Id.Sequence == sequence && request.HasOwnId)?.AnsweredIn(id, Catalog);

        /// <summary>Returns null for a repeat, and for a request that an earlier process made after its save.</summary>
        public Outcome Settle(ulong sequence, WireOutcome outcome)
        {
            bool isNew = Stream.Advance(sequence, Pending.FirstUnsent is { HasNumber: true } unsent ? unsent.Id.Sequence : null);
            var request = Pending.Oldest?.Id.Sequence == sequence ? Pending.Oldest : null;
            Kept.Add(sequence, outcome, request, isNew);
            var finished = request == null ? null : FinishOldest(outcome);
            if (finished?.IsExpired == true) clock.NoteExpiry();
            return finished;
        }

        /// <summary>
        /// After a snapshot or an outcome: the next request whose outcome was let go since its save. They are taken one by one, so
        /// that a save that is made on hearing of one still holds the others.
        /// </summary>
        public Outcome NextForgotten()
        {
            if (Pending.Oldest?.HasNumber != true || Pending.Oldest.Id.Sequence > Stream.Settled) return null;
            return FinishOldest(WireOutcome.Unknown);
        }

        public Outcome NextRefused()
        {
            if (!Pending.HasOneToRefuse) return null;
            if (Pending.Oldest.Intent == Intent.Run) Pending.Oldest.Intent = Intent.ReportOverloaded;
            if (Pending.Oldest.Intent == Intent.ReportOverloaded) untoldRefusals++;
            return FinishOldest(WireOutcome.Refused(Refusal.Cancelled));
        }

        /// <summary>While the limit lasts, they are not worth a packet of their own.</summary>
        public bool WriteRefusals(Writer writer)
        {
            if (untoldRefusals == 0 || !mayTellRefusals || Pending.Limit != null && Pending.FirstUnsent?.HasNumber != true) return false;
            writer.Start(ClientMessage.Refused).Varint(untoldRefusals).End();
            untoldRefusals = 0;
            return true;
        }

        private Outcome FinishOldest(WireOutcome outcome)
        {
            var request = Pending.TakeOldest();
            Kept.AddUnseen(request);
            return request.Finish(outcome, Catalog);
        }

        /// <summary>The token is now another player's, or may be.</summary>
        public void SwitchPlayer()
        {
            Stream.SwitchPlayer();
            Pending.CancelUnowned();
        }

        public void Welcomed(Welcome welcome)
        {
            Stream.Check(welcome);
            Pending.Check(welcome);
            Stream.Welcomed(welcome, Pending.HighestSequence);
            Pending.Welcomed(welcome, Catalog);
            Kept.Welcomed(welcome);
            mayTellRefusals = (welcome.Features & Wire.RefusalsFeature) != 0;
        }

        /// <summary>
        /// After a Welcome, asks what calls did on a stream that was left to another client. Each keeps its place by a
        /// cancellation, once it has its answer.
        /// </summary>
        public void LookUpLeft(Questions questions)
        {
            foreach (var request in Pending.All.Where(request => request.MarkToLookUp != null && !request.IsLookupAsked))
            {
                request.IsLookupAsked = true;
                questions.LookUp(request.FormerId, found => request.TakeFound(found, Catalog), _ => request.IsLookupAsked = false);
            }
        }

        /// <summary>Returns whether the stream is to be given up, although calls may depend on it.</summary>
        public bool Evicted()
        {
            bool isShutOut = Stream.Evicted();
            if (isShutOut) Pending.ShutOut();
            return isShutOut;
        }

        /// <summary>The Hello's stream cannot be had.</summary>
        public void StreamRefused(bool isGone)
        {
            Stream.Refused(Pending.Oldest?.MayHaveRun == true);
            Pending.StreamRefused(isGone);
            LoseStream();
        }

        /// <summary>Gives the stream up. The requests wait for a new one.</summary>
        public void LoseStream()
        {
            Stream.Lose();
            Pending.LoseStream();
            Kept.LoseStream();
        }

        public void Stop(ConnectionException error)
        {
            Stream.SignOut();
            Pending.Stop(error);
        }
    }
}
