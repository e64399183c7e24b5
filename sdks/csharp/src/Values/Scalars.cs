using System;
using System.Globalization;

namespace Worldkeep
{
    /// <summary>A value that holds nothing.</summary>
    public readonly struct Unit { }

    /// <summary>A value or none. The default is none.</summary>
    public readonly struct Option<T>
    {
        private readonly T value;

        public Option(T value) => (this.value, HasValue) = (value, true);

        public bool HasValue { get; }

        public T Value => HasValue ? value : throw new InvalidOperationException("the option has no value");

        public T Or(T otherwise) => HasValue ? value : otherwise;

        public static implicit operator Option<T>(T value) => new Option<T>(value);

        public override string ToString() => HasValue ? $"{value}" : "none";
    }

    /// <summary>Microseconds since 1970 UTC.</summary>
    public readonly struct Timestamp
    {
        private static readonly DateTime Epoch = new DateTime(1970, 1, 1, 0, 0, 0, DateTimeKind.Utc);

        public readonly long Micros;

        public Timestamp(long micros) => Micros = micros;

        public Timestamp(DateTime time) => Micros = (time.ToUniversalTime() - Epoch).Ticks / 10;

        public DateTime ToDateTime() => Epoch.AddTicks(checked(Micros * 10));
    }

    /// <summary>Microseconds.</summary>
    public readonly struct Duration
    {
        public readonly ulong Micros;

        public Duration(ulong micros) => Micros = micros;

        public Duration(TimeSpan span) => Micros = checked((ulong)(span.Ticks / 10));

        public TimeSpan ToTimeSpan() => TimeSpan.FromTicks(checked((long)Micros * 10));
    }

    /// <summary>A player, written as 32 hexadecimal digits.</summary>
    public readonly struct Identity : IEquatable<Identity>
    {
        private readonly ulong low, high;

        internal Identity(Reader reader) => (low, high) = (reader.Fixed(8), reader.Fixed(8));

        internal Writer Write(Writer writer) => writer.Fixed(low, 8).Fixed(high, 8);

        public static Identity Parse(string text) => text.Length == 32
            ? new Identity(new Reader(Hex.Parse(text)))
            : throw new FormatException($"`{text}` is not an identity, which has 32 hexadecimal digits");

        public override string ToString() => Hex.Format(Write(new Writer()).ToArray());

        public bool Equals(Identity other) => low == other.low && high == other.high;

        public override bool Equals(object other) => other is Identity identity && Equals(identity);

        public override int GetHashCode() => (low ^ high).GetHashCode();

        public static bool operator ==(Identity left, Identity right) => left.Equals(right);

        public static bool operator !=(Identity left, Identity right) => !left.Equals(right);
    }

    internal static class Hex
    {
        public static string Format(byte[] bytes) => BitConverter.ToString(bytes).Replace("-", "").ToLowerInvariant();

        public static byte[] Parse(string text)
        {
            var bytes = new byte[text.Length / 2];
            for (int at = 0; at < bytes.Length; at++)
                bytes[at] = byte.Parse(text.Substring(2 * at, 2), NumberStyles.AllowHexSpecifier);
            return bytes;
        }
    }
}
