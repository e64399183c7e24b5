using System;

namespace Worldkeep
{
    /// <summary>A key's encoding. Its first 24 bytes need no object, which is enough for an identity and a number.</summary>
    internal readonly struct RowKey : IEquatable<RowKey>
    {
        /// <summary>Players choose keys, and must not be able to make them collide.</summary>
        private static readonly ulong Seed = BitConverter.ToUInt64(Guid.NewGuid().ToByteArray(), 0);

        // No key of a table starts with another, so the padding with zeros keeps them apart.
        private readonly ulong first, second, third;
        private readonly byte[] rest;
        private readonly int hash;

        public RowKey(Reader bytes)
        {
            first = bytes.Fixed(Math.Min(bytes.Left, 8));
            second = bytes.Fixed(Math.Min(bytes.Left, 8));
            third = bytes.Fixed(Math.Min(bytes.Left, 8));
            rest = bytes.Raw(bytes.Left);
            ulong mixed = Mix(Mix(Mix(Seed, first), second), third);
            foreach (byte next in rest) mixed = Mix(mixed, next);
            hash = (int)mixed;
        }

        private static ulong Mix(ulong hash, ulong word)
        {
            hash = (hash ^ word) * 0x9e3779b97f4a7c15;
            hash = (hash ^ (hash >> 32)) * (Seed | 1);
            return hash ^ (hash >> 32);
        }

        public bool Equals(RowKey other)
        {
            if (first != other.first || second != other.second || third != other.third || rest.Length != other.rest.Length)
                return false;
            for (int at = 0; at < rest.Length; at++)
            {
                if (rest[at] != other.rest[at]) return false;
            }
            return true;
        }

        public override int GetHashCode() => hash;
    }
}
