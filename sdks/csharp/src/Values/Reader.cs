using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Worldkeep
{
    /// <summary>Bytes are not a value of the type that they were read as.</summary>
    public sealed class DecodeException : Exception
    {
        public DecodeException(string message) : base(message) { }
    }

    [StructLayout(LayoutKind.Explicit)]
    internal struct FloatBits
    {
        [FieldOffset(0)] public float Float;
        [FieldOffset(0)] public uint Bits;
    }

    /// <summary>A cursor over bytes that may come from anyone.</summary>
    internal sealed class Reader
    {
        public static readonly UTF8Encoding Utf8 = new UTF8Encoding(false, true);

        public byte[] Buffer;
        public int Position;
        public int End;

        public Reader() : this(Array.Empty<byte>()) { }

        public Reader(byte[] bytes) => Over(bytes, 0, bytes.Length);

        public int Left => End - Position;

        public Reader Over(byte[] bytes, int start, int count)
        {
            (Buffer, Position, End) = (bytes, start, start + count);
            return this;
        }

        public Reader Over(Writer written) => Over(written.Buffer, 0, written.Length);

        public void Finish()
        {
            if (Left > 0) throw new DecodeException("bytes are left over after the last value");
        }

        public byte Byte() => Position < End ? Buffer[Position++] : throw Truncated();

        public bool Bool() => Variant(2) == 1;

        /// <summary>Returns where the bytes start in the buffer.</summary>
        public int Skip(int count)
        {
            if (count < 0 || count > Left) throw Truncated();
            Position += count;
            return Position - count;
        }

        /// <summary>Takes this many bytes, for a reader that may leave some of them.</summary>
        public Reader Take(int count, Reader into) => into.Over(Buffer, Skip(count), count);

        public ulong Varint()
        {
            ulong value = Byte();
            if (value < 0x80) return value;
            value &= 0x7f;
            for (int shift = 7; ; shift += 7)
            {
                byte next = Byte();
                if (next == 0 || (shift == 63 && next > 1)) throw BadInteger();
                value |= (ulong)(next & 0x7f) << shift;
                if (next < 0x80) return value;
            }
        }

        public ulong Varint(ulong max)
        {
            ulong value = Varint();
            return value <= max ? value : throw BadInteger();
        }

        /// <summary>`max` is that of the unsigned type of the same width.</summary>
        public long Zigzag(ulong max)
        {
            ulong value = Varint(max);
            return (long)(value >> 1) ^ -(long)(value & 1);
        }

        public int Int() => (int)Varint(int.MaxValue);

        public uint U32() => (uint)Varint(uint.MaxValue);

        public int Variant(int count)
        {
            ulong number = Varint();
            return number < (ulong)count ? (int)number : throw new DecodeException($"there is no variant number {number}");
        }

        /// <summary>The name, if a <see cref="Crossing.UnknownVariant"/> comes next. Otherwise it reads nothing.</summary>
        public string UnknownVariant()
        {
            if (Position == End || Buffer[Position] != 0xff) return null;
            int start = Position;
            if (Varint() == Crossing.UnknownVariant) return String();
            Position = start;
            return null;
        }

        /// <summary>Every element of a list takes a byte or more, so a longer list cannot follow.</summary>
        public int Length()
        {
            ulong length = Varint();
            return length <= (ulong)Left ? (int)length : throw Truncated();
        }

        /// <summary>A little-endian number of up to 8 bytes.</summary>
        public ulong Fixed(int count)
        {
            ulong value = 0;
            for (int start = Skip(count), at = 0; at < count; at++) value |= (ulong)Buffer[start + at] << (8 * at);
            return value;
        }

        public byte[] Raw(int count)
        {
            if (count == 0) return Array.Empty<byte>();
            int start = Skip(count);
            var bytes = new byte[count];
            Array.Copy(Buffer, start, bytes, 0, count);
            return bytes;
        }

        public byte[] Bytes() => Raw(Length());

        public string String()
        {
            int length = Length();
            try
            {
                return Utf8.GetString(Buffer, Skip(length), length);
            }
            catch (DecoderFallbackException)
            {
                throw new DecodeException("a string is not UTF-8");
            }
        }

        public T[] List<T>(Func<Reader, T> read)
        {
            int length = Length();
            var items = length == 0 ? Array.Empty<T>() : new T[length];
            for (int at = 0; at < length; at++) items[at] = read(this);
            return items;
        }

        public static DecodeException BadInteger() =>
            new DecodeException("an integer is out of range or not in its shortest form");

        private static DecodeException Truncated() => new DecodeException("the data ends in the middle of a value");
    }
}
