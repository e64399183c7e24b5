using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>A buffer that grows.</summary>
    internal sealed class Writer
    {
        public byte[] Buffer = new byte[64];
        public int Length;
        private int sizedFrom;

        public Writer Clear()
        {
            Length = 0;
            return this;
        }

        /// <summary>Adds this many bytes for the caller to fill, and returns where they start.</summary>
        public int Extend(int count)
        {
            if (Length + count > Buffer.Length) Array.Resize(ref Buffer, Math.Max(2 * Buffer.Length, Length + count));
            Length += count;
            return Length - count;
        }

        public void DropFirst(int count)
        {
            Length -= count;
            Array.Copy(Buffer, count, Buffer, 0, Length);
        }

        /// <summary>What is written from here until <see cref="End"/> gets its length put before it.</summary>
        public Writer StartSized()
        {
            sizedFrom = Length;
            return this;
        }

        public Writer End()
        {
            int count = Length - sizedFrom, end = Count(count).Length;
            Array.Copy(Buffer, sizedFrom, Buffer, end - count, count);
            Length = sizedFrom;
            Count(count).Length = end;
            return this;
        }

        public Writer Byte(int value)
        {
            int at = Extend(1);
            Buffer[at] = (byte)value;
            return this;
        }

        public Writer Bool(bool value) => Byte(value ? 1 : 0);

        public Writer Varint(ulong value)
        {
            for (; value >= 0x80; value >>= 7) Byte((byte)value | 0x80);
            return Byte((byte)value);
        }

        public Writer Count(long value) => Varint((ulong)value);

        public Writer Zigzag(long value) => Varint((ulong)((value << 1) ^ (value >> 63)));

        public Writer Fixed(ulong value, int count)
        {
            for (int start = Extend(count), at = 0; at < count; at++) Buffer[start + at] = (byte)(value >> (8 * at));
            return this;
        }

        public Writer Raw(byte[] bytes, int start, int count)
        {
            int at = Extend(count);
            System.Buffer.BlockCopy(bytes, start, Buffer, at, count);
            return this;
        }

        public Writer Raw(byte[] bytes) => Raw(bytes, 0, bytes.Length);

        public Writer Raw(Writer other) => Raw(other.Buffer, 0, other.Length);

        public Writer Raw(Reader from, int count) => Raw(from.Buffer, from.Skip(count), count);

        public Writer Bytes(byte[] bytes) => Count(Required(bytes).Length).Raw(bytes);

        public Writer String(string text)
        {
            int length = Reader.Utf8.GetByteCount(Required(text));
            int at = Count(length).Extend(length);
            Reader.Utf8.GetBytes(text, 0, text.Length, Buffer, at);
            return this;
        }

        public Writer List<T>(IReadOnlyCollection<T> items, Action<T> write)
        {
            Count(items.Count);
            foreach (T item in items) write(item);
            return this;
        }

        public byte[] ToArray() => new Reader().Over(this).Raw(Length);

        public bool HasSameBytes(Writer other)
        {
            if (Length != other.Length) return false;
            for (int at = 0; at < Length; at++)
            {
                if (Buffer[at] != other.Buffer[at]) return false;
            }
            return true;
        }

        public static T Required<T>(T value) where T : class =>
            value ?? throw new ArgumentException("a string, an array or an enum is null; only an Option may be absent");
    }
}
