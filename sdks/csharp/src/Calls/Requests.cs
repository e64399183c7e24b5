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
            Stream.Save(writer, Kept.Releasable(_ => true), requests.Any(request => request.HasNumber), () =>
            {
                HistoryMark.Write(writer, history).List(requests, request => request.Save(writer));
                foreach (var call in requests.Where(request => !request.IsPublish)) call.SaveLaterPart(writer, clock);
            });
            return writer.ToArray();
        }

        /// <summary>Returns the save's history.</summary>
        public HistoryMark? Restore(byte[] save)
        {
            var reader = new Reader(save);
            if (!reader.Raw(SaveSignature.Length).SequenceEqual(SaveSignature))
                throw new DecodeException("it does not start like one");
            HistoryMark? history = null;
            Stream.Restore(reader, stream =>
            {
                history = HistoryMark.Read(reader);
                Pending.Restore(reader.List(r => Request.Restore(r, stream)));
                if (reader.Left == 0) return;
                foreach (var call in Pending.All.Where(request => !request.IsPublish)) call.RestoreLaterPart(reader);
            });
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
            bool isCall = request is { Intent: Intent.Run, IsPublish: false, Body: not null };
            var target = isCall ? ChooseVersion(request, catalog) : null;
            ulong mark = isCall && request.IsLaterVersion ? Request.LaterMark(request.Mark) : request.Mark;
            bool isMarked = mark != 0 && mark != Stream.Epoch;
            writer.Start(ClientMessage.Request).Varint(request.Id.Sequence).Varint(Kept.Tell()).Bool(isMarked);
            if (isMarked) writer.Varint(mark);
            if (request.Body == null || request.Intent != Intent.Run)
                writer.Count((int)RequestAction.Refuse).Count((int)Refusal.Cancelled);
            else if (request.IsPublish) writer.Count((int)RequestAction.Publish).Raw(request.Body);
            else WriteCall(writer, request, target);
            writer.End();
            return true;
        }

        /// <summary>Whether the next request is a call that this schema lacks, or whose arguments or results do not fit it.</summary>
        public bool IsNextUnknownTo(Catalog catalog) => Pending.FirstUnsent is { Intent: Intent.Run, IsPublish: false, Body: not null } request
            && VersionFor(request, catalog)?.Serves(request.Body) != true;

        /// <summary>It is found for each attempt, since a publish may come between two.</summary>
        private static Target VersionFor(Request request, Catalog catalog) =>
            catalog?.WithId(request.Signature, request.Target?.Id)
            ?? catalog?.AnsweringIn(request.Signature, request.Target?.Types ?? request.Signature);

        private static Target ChooseVersion(Request request, Catalog catalog)
        {
            var target = VersionFor(request, catalog);
            if (target != null) target = catalog.Taking(target, request.Signature, request.Body);
            var later = target != null && !request.IsRestored ? catalog.LaterThan(target, request.Signature, request.Body) : null;
            (request.Target, request.IsLaterVersion) = (target ?? request.Target, later != null);
            return later ?? target;
        }

        private void WriteCall(Writer writer, Request request, Target target)
        {
            byte[] arguments = target?.Convert(request.Body);
            long? expires = request.Expires(clock);
            writer.Count((int)(expires == null ? RequestAction.Call : RequestAction.ExpiringCall));
            writer.Varint(arguments == null ? Catalog.NoSuchCall : target.Id).Bytes(arguments ?? request.Body);
            if (expires is long time) writer.Zigzag(time);
        }

        /// <summary>Returns null for a repeat, and for a request that an earlier process made after its save.</summary>
        public Outcome Settle(ulong sequence, WireOutcome outcome)
        {
            bool isNew = Stream.Advance(sequence, Pending.FirstUnsent is { HasNumber: true } unsent ? unsent.Id.Sequence : null);
            var request = Pending.Oldest?.Id.Sequence == sequence ? Pending.Oldest : null;
            Kept.Add(sequence, outcome, request, isNew);
            return request == null ? null : FinishOldest(outcome);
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
            return FinishOldest(WireOutcome.Refused(Refusal.Cancelled));
        }

        private Outcome FinishOldest(WireOutcome outcome)
        {
            var request = Pending.TakeOldest();
            Kept.AddUnseen(request);
            return request.Finish(outcome);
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
            Pending.Welcomed(welcome);
            Kept.Welcomed(welcome);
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
