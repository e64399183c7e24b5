using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>Puts pieces together, and hands over each message once all before it have come.</summary>
    internal sealed class Incoming
    {
        /// <summary>Further pieces that touch no other are dropped, and so sent again.</summary>
        private const int IslandsMax = 16;
        /// <summary>Of a message's length.</summary>
        private const int LengthBytesMax = 10;

        /// <summary>What has come early, in order and apart.</summary>
        public readonly List<(long Start, long End)> Islands = new List<(long, long)>();
        private readonly ICarriers carriers;
        private readonly Reader reader = new Reader();
        /// <summary>
        /// The stream from `bufferStart` on, which is where the next message begins. It has holes between the islands.
        /// </summary>
        private Writer buffer = new Writer();
        private long bufferStart;

        public Incoming(ICarriers carriers) => this.carriers = carriers;

        /// <summary>Every byte before this has come.</summary>
        public long Position { get; private set; }

        /// <summary>The piece is what is left in the reader.</summary>
        public void Take(long start, Reader piece)
        {
            long end = start + piece.Left;
            bool isEarly = start > Position;
            if (start == end || end <= Position || (isEarly && end - Position > Policy.WindowToClient)) return;
            // The islands from `first` up to `last` touch the piece.
            int first = 0;
            while (first < Islands.Count && Islands[first].End < start) first++;
            int last = first;
            while (last < Islands.Count && Islands[last].Start <= end) last++;
            if (isEarly && first == last && Islands.Count == IslandsMax) return;

            long from = Math.Max(start, Position);
            buffer.Extend((int)Math.Max(end - bufferStart - buffer.Length, 0));
            Buffer.BlockCopy(piece.Buffer, piece.Position + (int)(from - start), buffer.Buffer, (int)(from - bufferStart),
                (int)(end - from));
            if (first < last) (start, end) = (Math.Min(start, Islands[first].Start), Math.Max(end, Islands[last - 1].End));
            Islands.RemoveRange(first, last - first);
            if (isEarly) Islands.Insert(first, (start, end));
            else DeliverUpTo(end);
        }

        private void DeliverUpTo(long end)
        {
            Position = end;
            int done = 0;
            for (reader.Over(buffer.Buffer, 0, (int)(end - bufferStart)); HasLength(); done = reader.Position)
            {
                int length = reader.Int();
                if (length > reader.Left) break;
                carriers.Deliver(reader.Buffer, reader.Skip(length), length);
            }
            // Only datagrams part a message, and they carry no large ones.
            if (reader.End - done >= Policy.MessageToClientMax + LengthBytesMax)
                throw new DecodeException("a message that came in parts is too large");
            buffer.DropFirst(done);
            bufferStart += done;
            if (buffer.Buffer.Length > 32 * Policy.WindowToClient) buffer = new Writer().Raw(buffer);
        }

        /// <summary>A length ends with the first byte below 128.</summary>
        private bool HasLength()
        {
            for (int at = 0; at < Math.Min(reader.Left, LengthBytesMax); at++)
            {
                if (reader.Buffer[reader.Position + at] < 0x80) return true;
            }
            return false;
        }
    }
}
