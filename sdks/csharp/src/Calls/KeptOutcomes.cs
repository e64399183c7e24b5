using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>Who may still ask for an outcome.</summary>
    internal enum WantedBy
    {
        Nobody,
        /// <summary>Only its acknowledgement lets the outcome go.</summary>
        Game,
        /// <summary>One that shares a save with this one. The outcome goes only if nothing else makes room.</summary>
        AnotherClient,
    }

    /// <summary>The outcomes that the world keeps for this client, and when it may forget them.</summary>
    internal sealed class KeptOutcomes
    {
        /// <summary>Half of what gets a stream's calls refused.</summary>
        private const int BytesMax = 256 << 10;
        /// <summary>A `Discard` is a record in the world's log, so each makes room for this many further requests.</summary>
        private const int RoomAfterDiscard = 64;
        /// <summary>In milliseconds: as long as the world would keep another client's outcomes if this one had not come.</summary>
        private const double Sparing = 60 * 60_000;
        /// <summary>The results that surely get no call refused. The world counts a little more for each.</summary>
        private const int RoomForResults = 480 << 10;
        private const int ResultBytesMax = 16 << 10;
        /// <summary>A world that is short of memory holds a request until earlier outcomes are acknowledged.</summary>
        private const double Stall = 1000;

        private readonly RequestStream stream;
        private readonly bool manualAcknowledge;
        /// <summary>
        /// Finished requests, in order, whose outcomes the game may have yet to take. Saves keep those, and they are not
        /// acknowledged. It is empty unless the game acknowledges by hand.
        /// </summary>
        private readonly List<Request> unseen = new List<Request>();
        private Request lastFinished;
        /// <summary>
        /// The game may never take the outcomes from `Acknowledged` up to here, so they are acknowledged for it once they hold a
        /// request up, or would get it refused.
        /// </summary>
        private ulong forgettable;
        /// <summary>The `Acknowledged` that the node has been told.</summary>
        private ulong told;
        /// <summary>The unacknowledged outcomes, if the game acknowledges by hand.</summary>
        private readonly List<(ulong Sequence, int Bytes, WantedBy WantedBy)> outcomes = new();
        /// <summary>The first acknowledgement since another client's latest outcome.</summary>
        private double? sparedSince;
        private ulong lastDiscarded;
        /// <summary>Whether this connection has yet to carry the latest `Discard`.</summary>
        private bool owesDiscard;
        private long totalBytes;

        public KeptOutcomes(RequestStream stream, bool manualAcknowledge) => (this.stream, this.manualAcknowledge) = (stream, manualAcknowledge);

        /// <summary>What the world may forget. It follows the stream's `Settled`, unless the game moves it by hand.</summary>
        public ulong Acknowledged { get; private set; }

        public void Restore() => Acknowledged = stream.Settled;

        public void Welcomed(Welcome welcome) =>
            (Acknowledged, told, owesDiscard) = (Math.Max(Acknowledged, welcome.Acknowledged), welcome.Acknowledged, true);

        public void LoseStream()
        {
            foreach (var request in unseen)
            {
                request.ReportUnknown();
                request.Id = default;
            }
            outcomes.Clear();
            (Acknowledged, forgettable, totalBytes, lastDiscarded, sparedSince) = (0, 0, 0, 0, null);
        }

        /// <summary>The stream has moved past this outcome. It has no request if an earlier process made that.</summary>
        public void Add(ulong sequence, WireOutcome outcome, Request request, bool isNew)
        {
            if (!manualAcknowledge) Acknowledged = stream.Settled;
            else if (isNew) Keep(sequence, outcome, request?.WantedBy ?? WantedBy.AnotherClient);
            if (request == null && isNew && sequence == Math.Max(forgettable, Acknowledged) + 1) forgettable = stream.Settled;
        }

        private void Keep(ulong sequence, WireOutcome outcome, WantedBy wantedBy)
        {
            if (outcome.Refusal == Refusal.MemoryFull) Release(WantedBy.AnotherClient);
            if (wantedBy == WantedBy.AnotherClient) sparedSince = null;
            // A full world has room for far less, so its refusal counts as more than may be kept.
            int bytes = outcome.Refusal == Refusal.MemoryFull ? BytesMax + 1 : outcome.Result?.Length ?? outcome.Message.Length;
            outcomes.Add((sequence, bytes, wantedBy));
            totalBytes += bytes;
        }

        public void AddUnseen(Request finished)
        {
            lastFinished = finished;
            if (manualAcknowledge && (finished.Label != 0 || finished.WasSaved)) unseen.Add(finished);
        }

        public IEnumerable<Request> UnseenCalls()
        {
            DropTaken();
            return unseen;
        }

        /// <summary>A handler is about to be told of the request that has just finished.</summary>
        public void HandOver() => lastFinished.IsTaken = true;

        private void DropTaken() => unseen.RemoveAll(request => request.IsTaken);

        /// <summary>The game has recorded the outcomes that it has had.</summary>
        public void Acknowledge()
        {
            DropTaken();
            Release(WantedBy.Game, unseen.Count == 0 ? null : new(unseen.Where(it => it.MustBeTaken).Select(it => it.Id.Sequence)));
            if (Clock.Now - (sparedSince ??= Clock.Now) > Sparing) Release(WantedBy.AnotherClient);
            Acknowledged = Math.Max(Acknowledged, Releasable(request => request.Id.Sequence > Acknowledged));
            forgettable = LastBeforeUnseen(request => request.MustBeTaken);
        }

        private void Release(WantedBy owner, HashSet<ulong> except = null)
        {
            for (int at = 0; at < outcomes.Count; at++)
            {
                var (sequence, bytes, wantedBy) = outcomes[at];
                if (wantedBy == owner && except?.Contains(sequence) != true) outcomes[at] = (sequence, bytes, WantedBy.Nobody);
            }
        }

        /// <summary>Nobody will ask for the outcomes up to here once the game has recorded those that it has had.</summary>
        public ulong Releasable(Predicate<Request> counts) => Math.Min(LastBeforeUnseen(counts), LastBeforeSpared());

        private ulong LastBeforeUnseen(Predicate<Request> counts) =>
            unseen.Find(request => request.HasNumber && counts(request))?.Id.Sequence - 1 ?? stream.Settled;

        /// <summary>How far an acknowledgement may go without covering another client's outcome.</summary>
        private ulong LastBeforeSpared()
        {
            foreach (var (sequence, _, wantedBy) in outcomes)
            {
                if (wantedBy == WantedBy.AnotherClient && sequence > Acknowledged) return sequence - 1;
            }
            return ulong.MaxValue;
        }

        /// <summary>How many milliseconds after the last request or acknowledgement an acknowledgement is due.</summary>
        public double AcknowledgementDelay(bool isWaiting) => Acknowledged > told
            ? isWaiting ? Stall : Session.HeartbeatPeriod
            : isWaiting && HasUnwanted(told) ? Stall
            : isWaiting && forgettable > told ? Session.HeartbeatPeriod : double.PositiveInfinity;

        /// <summary>
        /// Requests that wait although all else is acknowledged may be waiting for the outcomes that nobody wants, and after those
        /// for what is forgettable.
        /// </summary>
        public void WriteAcknowledgement(Writer writer, bool isWaiting)
        {
            if (isWaiting && HasUnwanted(Acknowledged))
            {
                FreeFor(0);
                Free(WantedBy.Nobody, (long)Wire.RequestsInFlightMax);
                WriteDiscard(writer);
            }
            else if (isWaiting && Acknowledged == told) Acknowledged = Math.Max(Acknowledged, forgettable);
            writer.Start(ClientMessage.Acknowledge).Varint(Tell()).End();
        }

        /// <summary>Returns `Acknowledged`, for a message that is about to be sent.</summary>
        public ulong Tell() => told = Acknowledged;

        /// <summary>Returns whether this request may follow the `sent` ones that await their outcomes.</summary>
        public bool MakeRoomFor(ulong sequence, int sent)
        {
            long toCome = (long)(sequence - 1 - stream.Settled);
            FreeFor(toCome + 1);
            if (!HasRoomFor(toCome + 1)) return false;
            // What is forgettable must get no call refused, and that includes the calls that this process does not know. So
            // meanwhile a request waits until the results before it would fit at their largest.
            bool hasForgettable = forgettable > Acknowledged || toCome > sent;
            if (hasForgettable && totalBytes + toCome * ResultBytesMax > RoomForResults) return false;
            // Until now saves have kept them, so that a restart could at least report them as unknown.
            ulong tooOld = sequence - Math.Min(sequence, Wire.RequestsInFlightMax);
            if (unseen.Count > 0 && tooOld > LastBeforeUnseen(_ => true)) DropUnseen(tooOld);
            return true;
        }

        private void DropUnseen(ulong last) =>
            unseen.RemoveAll(request => !request.MustBeTaken && request.Id.Sequence <= last && !Contains(request.Id.Sequence));

        private bool HasRoomFor(long requests) => (ulong)(outcomes.Count + requests) <= Wire.RequestsInFlightMax;

        private bool IsCrowded(long requests) => totalBytes > BytesMax || !HasRoomFor(requests);

        private bool Contains(ulong sequence) => outcomes.Exists(outcome => outcome.Sequence == sequence);

        private bool HasUnwanted(ulong acknowledged)
        {
            foreach (var (sequence, _, wantedBy) in outcomes)
            {
                if (wantedBy == WantedBy.Nobody && sequence > acknowledged) return true;
            }
            return false;
        }

        /// <summary>
        /// Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused. It acknowledges those
        /// that it can, and discards those behind a wanted one.
        /// </summary>
        private void FreeFor(long requests)
        {
            while (outcomes.Count > 0
                && (outcomes[0].Sequence <= Acknowledged || outcomes[0].WantedBy == WantedBy.Nobody && IsCrowded(requests)))
                Remove(0);
            if (!IsCrowded(requests)) return;
            Free(WantedBy.Nobody, requests + RoomAfterDiscard);
            Free(WantedBy.AnotherClient, requests + RoomAfterDiscard);
        }

        private void Free(WantedBy wantedBy, long requests)
        {
            for (int at = 0; at < outcomes.Count && IsCrowded(requests);)
            {
                if (outcomes[at].WantedBy == wantedBy) Remove(at);
                else at++;
            }
        }

        /// <summary>The oldest is acknowledged, and any other is discarded.</summary>
        private void Remove(int at)
        {
            var (sequence, bytes, _) = outcomes[at];
            outcomes.RemoveAt(at);
            totalBytes -= bytes;
            if (at == 0) Acknowledged = Math.Max(Acknowledged, sequence);
            else (lastDiscarded, owesDiscard) = (Math.Max(lastDiscarded, sequence), true);
        }

        /// <summary>Writes what must be sent before the next request.</summary>
        public void WriteDiscard(Writer writer)
        {
            if (!owesDiscard || lastDiscarded <= Acknowledged) return;
            owesDiscard = false;
            int spared = outcomes.Count(outcome => outcome.Sequence < lastDiscarded);
            writer.Start(ClientMessage.Discard).Varint(lastDiscarded).Count(spared);
            for (int at = 0; at < spared; at++) writer.Varint(outcomes[at].Sequence);
            writer.End();
        }
    }
}
