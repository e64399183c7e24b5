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

    /// <summary>The outcomes that the world keeps for a game that acknowledges by hand.</summary>
    internal sealed class KeptOutcomes
    {
        /// <summary>Half of what gets a stream's calls refused.</summary>
        private const int BytesMax = 256 << 10;
        /// <summary>A `Discard` is a record in the world's log, so each makes room for this many further requests.</summary>
        private const int RoomAfterDiscard = 64;
        /// <summary>In milliseconds: as long as the world would keep another client's outcomes if this one had not come.</summary>
        private const double Sparing = 60 * 60_000;

        private readonly List<(ulong Sequence, int Bytes, WantedBy WantedBy)> outcomes = new();
        /// <summary>The first acknowledgement since another client's latest outcome.</summary>
        private double? sparedSince;
        private ulong lastDiscarded;

        /// <summary>Whether this connection has yet to carry the latest `Discard`.</summary>
        public bool OwesDiscard;

        public long Bytes { get; private set; }

        public bool HasRoomFor(long requests) => (ulong)(outcomes.Count + requests) <= Wire.RequestsInFlightMax;

        private bool IsCrowded(long requests) => Bytes > BytesMax || !HasRoomFor(requests);

        public bool Contains(ulong sequence) => outcomes.Exists(outcome => outcome.Sequence == sequence);

        public void Add(ulong sequence, WireOutcome outcome, WantedBy wantedBy)
        {
            if (outcome.Refusal == Refusal.MemoryFull) Release(WantedBy.AnotherClient);
            if (wantedBy == WantedBy.AnotherClient) sparedSince = null;
            // A full world has room for far less, so its refusal counts as more than may be kept.
            int bytes = outcome.Refusal == Refusal.MemoryFull ? BytesMax + 1 : outcome.Result?.Length ?? outcome.Message.Length;
            outcomes.Add((sequence, bytes, wantedBy));
            Bytes += bytes;
        }

        /// <summary>The game has acknowledged all its outcomes but the untaken ones, which may be null for none.</summary>
        public void Release(HashSet<ulong> untaken)
        {
            Release(WantedBy.Game, untaken);
            if (Clock.Now - (sparedSince ??= Clock.Now) > Sparing) Release(WantedBy.AnotherClient);
        }

        private void Release(WantedBy owner, HashSet<ulong> except = null)
        {
            for (int at = 0; at < outcomes.Count; at++)
            {
                var (sequence, bytes, wantedBy) = outcomes[at];
                if (wantedBy == owner && except?.Contains(sequence) != true) outcomes[at] = (sequence, bytes, WantedBy.Nobody);
            }
        }

        /// <summary>How far an acknowledgement may go without covering another client's outcome.</summary>
        public ulong LastBeforeSpared(ulong acknowledged)
        {
            foreach (var (sequence, _, wantedBy) in outcomes)
            {
                if (wantedBy == WantedBy.AnotherClient && sequence > acknowledged) return sequence - 1;
            }
            return ulong.MaxValue;
        }

        /// <summary>
        /// Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused. It acknowledges those
        /// that it can, and discards those behind a wanted one. Returns the new `acknowledged`.
        /// </summary>
        public ulong MakeRoomFor(long requests, ulong acknowledged)
        {
            while (outcomes.Count > 0
                && (outcomes[0].Sequence <= acknowledged || outcomes[0].WantedBy == WantedBy.Nobody && IsCrowded(requests)))
                acknowledged = Math.Max(acknowledged, Remove(0));
            if (!IsCrowded(requests)) return acknowledged;
            acknowledged = Free(WantedBy.Nobody, requests + RoomAfterDiscard, acknowledged);
            return Free(WantedBy.AnotherClient, requests + RoomAfterDiscard, acknowledged);
        }

        public bool HasUnwanted(ulong acknowledged)
        {
            foreach (var (sequence, _, wantedBy) in outcomes)
            {
                if (wantedBy == WantedBy.Nobody && sequence > acknowledged) return true;
            }
            return false;
        }

        /// <summary>Returns the new `acknowledged`.</summary>
        public ulong FreeUnwanted(ulong acknowledged) =>
            Free(WantedBy.Nobody, (long)Wire.RequestsInFlightMax, MakeRoomFor(0, acknowledged));

        private ulong Free(WantedBy wantedBy, long requests, ulong acknowledged)
        {
            for (int at = 0; at < outcomes.Count && IsCrowded(requests);)
            {
                if (outcomes[at].WantedBy != wantedBy) at++;
                else if (at == 0) acknowledged = Math.Max(acknowledged, Remove(0));
                else (lastDiscarded, OwesDiscard) = (Math.Max(lastDiscarded, Remove(at)), true);
            }
            return acknowledged;
        }

        /// <summary>Returns its sequence number.</summary>
        private ulong Remove(int at)
        {
            var (sequence, bytes, _) = outcomes[at];
            outcomes.RemoveAt(at);
            Bytes -= bytes;
            return sequence;
        }

        /// <summary>Writes what must be sent before the next request.</summary>
        public void WriteDiscard(Writer writer, ulong acknowledged)
        {
            if (!OwesDiscard || lastDiscarded <= acknowledged) return;
            OwesDiscard = false;
            int spared = outcomes.Count(outcome => outcome.Sequence < lastDiscarded);
            writer.Start(ClientMessage.Discard).Varint(lastDiscarded).Count(spared);
            for (int at = 0; at < spared; at++) writer.Varint(outcomes[at].Sequence);
            writer.End();
        }
    }
}
