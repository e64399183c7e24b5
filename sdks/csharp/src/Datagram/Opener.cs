using System;

namespace Worldkeep
{
    /// <summary>Decrypts the node's datagrams, and drops those that are forged or replayed.</summary>
    internal sealed class Opener
    {
        /// <summary>A packet shows only the low bits of its number.</summary>
        public const int NumberBytes = 2;
        private const int ReplayWindow = 128;

        private readonly Cipher cipher;
        /// <summary>Each number that has come, at its remainder.</summary>
        private readonly long[] seen = new long[ReplayWindow];
        private long highest, count;

        public Opener(Reader key) => cipher = new Cipher(key);

        /// <summary>How many packets have not come, of those up to the newest.</summary>
        public long PacketsMissing => highest - count;

        /// <summary>Leaves the reader over the plain text. It changes nothing unless the datagram is genuine and new.</summary>
        public bool Open(Reader datagram, out long number, out bool isNewest)
        {
            (number, isNewest) = (0, false);
            if (datagram.Left < NumberBytes) return false;
            int ahead = (short)((datagram.Buffer[datagram.Position] | datagram.Buffer[datagram.Position + 1] << 8) - highest);
            (number, isNewest) = (highest + ahead, ahead > 0);
            if (number < 1 || ahead <= -ReplayWindow || seen[number % ReplayWindow] == number) return false;
            if (!cipher.Open(number, datagram, NumberBytes)) return false;
            (seen[number % ReplayWindow], highest, count) = (number, Math.Max(highest, number), count + 1);
            return true;
        }
    }
}
