using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The outcomes that the world keeps for a game that acknowledges by hand.</summary>
    internal sealed class KeptOutcomes
    {
        /// <summary>Half of what gets a stream's calls refused.</summary>
        private const int BytesMax = 256 << 10;
        /// <summary>A `Discard` is a record in the world's log, so each makes room for this many further requests.</summary>
        private const int RoomAfterDiscard = 64;

        /// <summary>Only the game may let a wanted one go.</summary>
        private readonly List<(ulong Sequence, int Bytes, bool IsWanted)> outcomes = new();
        private ulong lastDiscarded;

        /// <summary>Whether this connection has yet to carry the latest `Discard`.</summary>
        public bool OwesDiscard;

        public long Bytes { get; private set; }

        public bool HasRoomFor(long requests) => (ulong)(outcomes.Count + requests) <= Wire.RequestsInFlightMax;

        private bool IsCrowded(long requests) => Bytes > BytesMax || !HasRoomFor(requests);

        public bool Contains(ulong sequence) => outcomes.Exists(outcome => outcome.Sequence == sequence);

        public void Add(ulong sequence, WireOutcome outcome, bool isWanted)
        {
            // A full world has room for far less, so its refusal counts as more than may be kept.
            int bytes = outcome.Refusal == Refusal.MemoryFull ? BytesMax + 1 : outcome.Result?.Length ?? outcome.Message.Length;
            outcomes.Add((sequence, bytes, isWanted));
            Bytes += bytes;
        }

        public void WantOnly(IEnumerable<ulong> sequences)
        {
            var wanted = new HashSet<ulong>(sequences);
            for (int at = 0; at < outcomes.Count; at++)
            {
                var (sequence, bytes, isWanted) = outcomes[at];
                outcomes[at] = (sequence, bytes, isWanted && wanted.Contains(sequence));
            }
        }

        /// <summary>
        /// Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused. It acknowledges those
        /// that it can, and discards those behind a wanted one. Returns the new `acknowledged`.
        /// </summary>
        public ulong MakeRoomFor(long requests, ulong acknowledged)
        {
            while (outcomes.Count > 0 && (outcomes[0].Sequence <= acknowledged || !outcomes[0].IsWanted && IsCrowded(requests)))
                acknowledged = Math.Max(acknowledged, Remove(0));
            if (!IsCrowded(requests)) return acknowledged;
            for (int at = 0; at < outcomes.Count && IsCrowded(requests + RoomAfterDiscard);)
            {
                if (outcomes[at].IsWanted) at++;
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
