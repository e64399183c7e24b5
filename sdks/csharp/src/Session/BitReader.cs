using System;
using System.Runtime.CompilerServices;

namespace Worldkeep
{
    /// <summary>
    /// Bits, lowest first, and numbers whose code follows their usual size. Past the end it reads anything at all, which
    /// <see cref="HasMore"/> then reports.
    /// </summary>
    internal sealed class BitReader
    {
        /// <summary>More than is ever read between two checks of the end.</summary>
        private const int PaddingBytes = 512;
        /// <summary>.NET Standard 2.0 has no instruction for these.</summary>
        private static readonly byte[] BitLengths = MakeBitLengths();

        /// <summary>A padded copy, so that no read needs a check of its own.</summary>
        public byte[] Buffer = Array.Empty<byte>();
        public int Position;
        private int end;

        private static byte[] MakeBitLengths()
        {
            var lengths = new byte[256];
            for (int value = 1; value < lengths.Length; value++) lengths[value] = (byte)(lengths[value / 2] + 1);
            return lengths;
        }

        [MethodImpl(MethodImplOptions.AggressiveInlining)]
        public static int BitLength(uint value)
        {
            int length = 0;
            for (; value > 0xff; value >>= 8) length += 8;
            return length + BitLengths[value];
        }

        public void Start(Reader rest)
        {
            if (rest.Left + PaddingBytes > Buffer.Length) Buffer = new byte[2 * rest.Left + PaddingBytes];
            Array.Copy(rest.Buffer, rest.Position, Buffer, 0, rest.Left);
            (Position, end) = (0, 8 * rest.Left);
        }

        /// <summary>The next 9 bits or more.</summary>
        [MethodImpl(MethodImplOptions.AggressiveInlining)]
        public int Peek() => (Buffer[Position >> 3] | Buffer[(Position >> 3) + 1] << 8) >> (Position & 7);

        /// <summary>At most 31.</summary>
        [MethodImpl(MethodImplOptions.AggressiveInlining)]
        public int Bits(int count)
        {
            int bits = 0, after = Position + count;
            for (int done = 0; done < count; done += 8, Position += 8) bits |= (Peek() & 0xff) << done;
            Position = after;
            return bits & ~(-1 << count);
        }

        /// <param name="scale">Eight times the bit length of the series' recent numbers.</param>
        public uint Number(ref int scale)
        {
            int width = scale >> 3, excess = 0;
            for (; (Buffer[Position >> 3] >> (Position++ & 7) & 1) == 0; excess++)
            {
                if (width + excess == 32) throw Reader.BadInteger();
            }
            int isLong = excess > 0 ? 1 : 0, count = width + excess - isLong;
            uint number = (uint)(Bits(count) | isLong << count);
            scale += BitLength(number >> 1) - width;
            return number;
        }

        /// <summary>Passes over the rest of the unfinished byte and then over `count` bytes. Returns where those start.</summary>
        public int SkipBytes(uint count)
        {
            int start = (Position + 7) >> 3;
            if (start + count > end >> 3) throw Truncated();
            Position = 8 * (start + (int)count);
            return start;
        }

        /// <summary>False if only the zeros that fill the last byte are left.</summary>
        [MethodImpl(MethodImplOptions.AggressiveInlining)]
        public bool HasMore()
        {
            int left = end - Position;
            return left >= 8 || (left >= 0 ? (Peek() & ~(-1 << left)) != 0 : throw Truncated());
        }

        private static DecodeException Truncated() => new DecodeException("a packed frame ends in the middle of a step");
    }
}
