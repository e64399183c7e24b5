using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>The bytes that may have to be sent again, and the copies that each piece is still owed.</summary>
    internal sealed class Outgoing
    {
        /// <summary>How often a byte may be asked for again, on average. What is not used is saved up to a limit.</summary>
        private const int RepeatsPerByte = 4, RepeatBytesMax = 128 << 10;

        private struct Flight
        {
            public long Start, End;
            public double SentAt;
            /// <summary>How many of its copies have left, or were never owed.</summary>
            public int Copies;

            public double CopyDue => Copies < Policy.CopyDelays.Length ? SentAt + Policy.CopyDelays[Copies] : Policy.Never;
        }

        private readonly Writer kept = new Writer();
        /// <summary>The pieces that left in datagrams and are not acknowledged, in order and without a gap.</summary>
        private readonly List<Flight> flights = new List<Flight>();
        /// <summary>How much the node may still have sent again.</summary>
        private long repeatBytes;

        /// <summary>All before this was acknowledged, or given to the WebSocket.</summary>
        public long KeptFrom { get; private set; }

        public long Acknowledged { get; private set; }

        public long End => KeptFrom + kept.Length;

        /// <summary>When the oldest piece that may be lost was sent.</summary>
        public double OldestFlight => flights.Count > 0 ? flights[0].SentAt : Policy.Never;

        public double NextCopyDue
        {
            get
            {
                double due = Policy.Never;
                foreach (var flight in flights) due = Math.Min(due, flight.CopyDue);
                return due;
            }
        }

        public Writer WritePiece(Writer writer, long start, long end) =>
            start == end ? writer.Count(start) : writer.Count(start).Raw(kept.Buffer, (int)(start - KeptFrom), (int)(end - start));

        /// <summary>Adds a message after its length.</summary>
        public void Push(byte[] message, int count)
        {
            long start = End;
            kept.Count(count).Raw(message, 0, count);
            repeatBytes = Math.Min(repeatBytes + RepeatsPerByte * (End - start), RepeatBytesMax);
        }

        /// <summary>Counts a repeat that the node has caused.</summary>
        public bool MayRepeat(long bytes)
        {
            bool may = repeatBytes >= bytes;
            repeatBytes = Math.Max(repeatBytes - bytes, 0);
            return may;
        }

        /// <summary>Forgets all that is kept, and passes over further bytes. No flight may be left.</summary>
        public void Skip(int count)
        {
            KeptFrom = End + count;
            kept.Clear();
        }

        public void Acknowledge(long position)
        {
            Acknowledged = Math.Max(Acknowledged, position);
            int landed = 0;
            while (landed < flights.Count && flights[landed].End <= position) landed++;
            flights.RemoveRange(0, landed);
            // A flight that has come in part is kept whole, so that it can be copied as it is.
            long from = flights.Count > 0 ? Math.Min(flights[0].Start, position) : position;
            if (from <= KeptFrom) return;
            kept.DropFirst((int)(from - KeptFrom));
            KeptFrom = from;
        }

        /// <summary>Gives up on the datagrams under way, and returns what they hold.</summary>
        public (long Start, long End)? AbandonFlights()
        {
            if (flights.Count == 0) return null;
            var range = (flights[0].Start, flights[flights.Count - 1].End);
            flights.Clear();
            return range;
        }

        /// <summary>Notes that the piece leaves now. Returns where it starts together with the copies that fit before it.</summary>
        public long Launch(double now, long start, long end, bool hasCopies)
        {
            long from = start;
            for (int at = flights.Count - 1; at >= 0 && TakesCopy(at, end - flights[at].Start); at--) from = flights[at].Start;
            flights.Add(new Flight { Start = start, End = end, SentAt = now, Copies = hasCopies ? 0 : Policy.CopyDelays.Length });
            return from;
        }

        /// <summary>A copy that is due to leave alone, with the later ones that fit behind it.</summary>
        public (long Start, long End)? TakeDueCopy(double now)
        {
            int at = 0;
            while (at < flights.Count && flights[at].CopyDue > now) at++;
            if (at == flights.Count) return null;
            long start = flights[at].Start, end = start;
            for (; at < flights.Count && TakesCopy(at, flights[at].End - start); at++) end = flights[at].End;
            return (start, end);
        }

        /// <summary>Counts a copy as sent, if one is owed and a piece of that many bytes fits a datagram.</summary>
        private bool TakesCopy(int at, long pieceBytes)
        {
            var flight = flights[at];
            if (pieceBytes > Policy.PieceBytesMax || flight.Copies++ == Policy.CopyDelays.Length) return false;
            flights[at] = flight;
            return true;
        }
    }
}
