using System;

namespace Worldkeep
{
    /// <summary>
    /// ChaCha20-Poly1305 (RFC 8439), in place. .NET Standard and Mono have none. No branch or index depends on a secret.
    /// </summary>
    internal sealed class Cipher
    {
        public const int TagBytes = 16;
        private const uint Limb = (1 << 26) - 1;

        /// <summary>Constants, the key, the block's number, and the nonce.</summary>
        private readonly uint[] state = { 0x61707865, 0x3320646e, 0x79622d32, 0x6b206574, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0 };
        private readonly uint[] keystream = new uint[16], words = new uint[4];
        /// <summary>Poly1305's numbers, in five limbs of 26 bits.</summary>
        private readonly ulong[] factor = new ulong[5], sum = new ulong[5], product = new ulong[5];

        public Cipher(Reader key)
        {
            for (int at = 4; at < 12; at++) state[at] = (uint)key.Fixed(4);
        }

        /// <summary>Encrypts what follows the header, and adds the tag. `number` is the nonce.</summary>
        public void Seal(long number, Writer packet, int headerBytes)
        {
            Encrypt(number, packet.Buffer, headerBytes, packet.Length);
            ComputeTag(number, packet.Buffer, 0, headerBytes, packet.Length);
            foreach (uint word in words) packet.Fixed(word, 4);
        }

        /// <summary>Leaves the reader over the plain text, or returns false and changes nothing.</summary>
        public bool Open(long number, Reader packet, int headerBytes)
        {
            int text = packet.Position + headerBytes, end = packet.End - TagBytes;
            if (end < text) return false;
            ComputeTag(number, packet.Buffer, packet.Position, text, end);
            int wrong = 0;
            for (int at = 0; at < TagBytes; at++) wrong |= packet.Buffer[end + at] ^ ByteOf(words, at);
            if (wrong != 0) return false;
            Encrypt(number, packet.Buffer, text, end);
            (packet.Position, packet.End) = (text, end);
            return true;
        }

        private static byte ByteOf(uint[] words, int at) => (byte)(words[at >> 2] >> (8 * (at & 3)));

        private void Encrypt(long number, byte[] bytes, int start, int end)
        {
            for (int at = 0; at < end - start; at++)
            {
                if (at % 64 == 0) FillKeystream(number, 1 + at / 64);
                bytes[start + at] ^= ByteOf(keystream, at % 64);
            }
        }

        private void FillKeystream(long number, int block)
        {
            (state[12], state[14], state[15]) = ((uint)block, (uint)number, (uint)(number >> 32));
            Array.Copy(state, keystream, 16);
            for (int round = 0; round < 20; round++)
            {
                // Columns and diagonals in turn.
                for (int a = 0, slant = round & 1; a < 4; a++)
                    QuarterRound(ref keystream[a], ref keystream[4 + ((a + slant) & 3)],
                        ref keystream[8 + ((a + 2 * slant) & 3)], ref keystream[12 + ((a + 3 * slant) & 3)]);
            }
            for (int at = 0; at < 16; at++) keystream[at] += state[at];
        }

        private static void QuarterRound(ref uint a, ref uint b, ref uint c, ref uint d)
        {
            d = Rotate(d ^ (a += b), 16);
            b = Rotate(b ^ (c += d), 12);
            d = Rotate(d ^ (a += b), 8);
            b = Rotate(b ^ (c += d), 7);
        }

        private static uint Rotate(uint word, int bits) => word << bits | word >> (32 - bits);

        /// <summary>Leaves it in `words`.</summary>
        private void ComputeTag(long number, byte[] bytes, int header, int text, int end)
        {
            FillKeystream(number, 0);
            for (int at = 0; at < 4; at++) words[at] = keystream[at] & (at == 0 ? 0x0fffffffu : 0x0ffffffcu);
            Array.Clear(factor, 0, 5);
            AddWordsTo(factor);
            Array.Clear(sum, 0, 5);
            Absorb(bytes, header, text);
            Absorb(bytes, text, end);
            (words[0], words[1], words[2], words[3]) = ((uint)(text - header), 0, (uint)(end - text), 0);
            AbsorbWords();

            // The sum is below twice the prime, 2^130 - 5. It has reached the prime if adding 5 carries out of 130 bits.
            ulong carry = 5;
            for (int at = 0; at < 5; at++) carry = (carry + sum[at]) >> 26;
            carry = 5 * carry + sum[0];
            for (int at = 0; at < 4; at++)
            {
                carry += (sum[at + 1] << (26 - 6 * at)) + keystream[4 + at];
                (words[at], carry) = ((uint)carry, carry >> 32);
            }
        }

        /// <summary>The last block is padded with zeros.</summary>
        private void Absorb(byte[] bytes, int start, int end)
        {
            for (; start < end; start += 16)
            {
                Array.Clear(words, 0, 4);
                for (int at = 0, count = Math.Min(16, end - start); at < count; at++)
                    words[at >> 2] |= (uint)bytes[start + at] << (8 * (at & 3));
                AbsorbWords();
            }
        }

        private void AbsorbWords()
        {
            AddWordsTo(sum);
            sum[4] += 1 << 24;
            for (int at = 0; at < 5; at++)
            {
                ulong total = 0;
                // 2^130 is 5 modulo the prime.
                for (int limb = 0; limb < 5; limb++)
                    total += sum[limb] * (limb <= at ? factor[at - limb] : 5 * factor[5 + at - limb]);
                product[at] = total;
            }
            ulong carry = 0;
            for (int at = 0; at < 5; at++)
            {
                carry += product[at];
                (sum[at], carry) = (carry & Limb, carry >> 26);
            }
            carry = sum[0] + 5 * carry;
            (sum[0], sum[1]) = (carry & Limb, sum[1] + (carry >> 26));
        }

        private void AddWordsTo(ulong[] limbs)
        {
            limbs[0] += words[0] & Limb;
            for (int at = 1; at < 4; at++) limbs[at] += (words[at - 1] >> (32 - 6 * at) | words[at] << (6 * at)) & Limb;
            limbs[4] += words[3] >> 8;
        }
    }
}
