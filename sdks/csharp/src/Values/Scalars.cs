using System;
using System.Collections.Generic;
using System.Globalization;

namespace Worldkeep
{
    /// <summary>A value that holds nothing.</summary>
    public readonly struct Unit { }

    /// <summary>A value or none. The default is none.</summary>
    public readonly struct Option<T> : IEquatable<Option<T>>, IComparable<Option<T>>, IComparable
    {
        private readonly T value;

        /// <summary>Null makes none, since no value of the world's is null.</summary>
        public Option(T value) => (this.value, HasValue) = (value, value is not null);

        public bool HasValue { get; }

        public T Value => HasValue ? value : throw new InvalidOperationException("the option has no value");

        public T Or(T otherwise) => HasValue ? value : otherwise;

        public static implicit operator Option<T>(T value) => new Option<T>(value);

        public override string ToString() => HasValue ? $"{value}" : "none";

        public bool Equals(Option<T> other) => HasValue == other.HasValue && EqualityComparer<T>.Default.Equals(value, other.value);

        public override bool Equals(object other) => other is Option<T> same && Equals(same);

        public override int GetHashCode() => HasValue ? EqualityComparer<T>.Default.GetHashCode(value) : 0;

        public static bool operator ==(Option<T> left, Option<T> right) => left.Equals(right);

        public static bool operator !=(Option<T> left, Option<T> right) => !left.Equals(right);

        /// <summary>None comes first.</summary>
        public int CompareTo(Option<T> other) =>
            HasValue && other.HasValue ? Comparer<T>.Default.Compare(value, other.value) : HasValue.CompareTo(other.HasValue);

        int IComparable.CompareTo(object other) => other == null ? 1 : CompareTo((Option<T>)other);
    }

    /// <summary>Microseconds since 1970 UTC.</summary>
    public readonly struct Timestamp : IEquatable<Timestamp>, IComparable<Timestamp>, IComparable
    {
        private static readonly DateTime Epoch = new DateTime(1970, 1, 1, 0, 0, 0, DateTimeKind.Utc);

        public readonly long Micros;

        public Timestamp(long micros) => Micros = micros;

        public Timestamp(DateTime time) => Micros = (time.ToUniversalTime() - Epoch).Ticks / 10;

        public DateTime ToDateTime() => Epoch.AddTicks(checked(Micros * 10));

        /// <summary>As in ISO 8601, if a `DateTime` can hold it.</summary>
        public override string ToString() => Micros >= -Epoch.Ticks / 10 && Micros <= (DateTime.MaxValue - Epoch).Ticks / 10
            ? ToDateTime().ToString("yyyy-MM-ddTHH:mm:ss.FFFFFFK", CultureInfo.InvariantCulture)
            : $"{Micros} microseconds from 1970";

        public static Timestamp operator +(Timestamp time, Duration span) => new Timestamp(checked(time.Micros + (long)span.Micros));

        public static Timestamp operator -(Timestamp time, Duration span) => new Timestamp(checked(time.Micros - (long)span.Micros));

        /// <summary>It is no `Duration`, since it may be negative.</summary>
        public static TimeSpan operator -(Timestamp end, Timestamp start) => new TimeSpan(checked((end.Micros - start.Micros) * 10));

        public bool Equals(Timestamp other) => Micros == other.Micros;

        public override bool Equals(object other) => other is Timestamp same && Equals(same);

        public override int GetHashCode() => Micros.GetHashCode();

        public static bool operator ==(Timestamp left, Timestamp right) => left.Equals(right);

        public static bool operator !=(Timestamp left, Timestamp right) => !left.Equals(right);

        public int CompareTo(Timestamp other) => Micros.CompareTo(other.Micros);

        int IComparable.CompareTo(object other) => other == null ? 1 : CompareTo((Timestamp)other);

        public static bool operator <(Timestamp left, Timestamp right) => left.CompareTo(right) < 0;

        public static bool operator <=(Timestamp left, Timestamp right) => left.CompareTo(right) <= 0;

        public static bool operator >(Timestamp left, Timestamp right) => left.CompareTo(right) > 0;

        public static bool operator >=(Timestamp left, Timestamp right) => left.CompareTo(right) >= 0;
    }

    /// <summary>Microseconds.</summary>
    public readonly struct Duration : IEquatable<Duration>, IComparable<Duration>, IComparable
    {
        public readonly ulong Micros;

        public Duration(ulong micros) => Micros = micros;

        public Duration(TimeSpan span) => Micros = checked((ulong)(span.Ticks / 10));

        public TimeSpan ToTimeSpan() => TimeSpan.FromTicks(checked((long)Micros * 10));

        public override string ToString() => Micros <= long.MaxValue / 10 ? ToTimeSpan().ToString() : $"{Micros} microseconds";

        public static Duration operator +(Duration left, Duration right) => new Duration(checked(left.Micros + right.Micros));

        public static Duration operator -(Duration left, Duration right) => new Duration(checked(left.Micros - right.Micros));

        public bool Equals(Duration other) => Micros == other.Micros;

        public override bool Equals(object other) => other is Duration same && Equals(same);

        public override int GetHashCode() => Micros.GetHashCode();

        public static bool operator ==(Duration left, Duration right) => left.Equals(right);

        public static bool operator !=(Duration left, Duration right) => !left.Equals(right);

        public int CompareTo(Duration other) => Micros.CompareTo(other.Micros);

        int IComparable.CompareTo(object other) => other == null ? 1 : CompareTo((Duration)other);

        public static bool operator <(Duration left, Duration right) => left.CompareTo(right) < 0;

        public static bool operator <=(Duration left, Duration right) => left.CompareTo(right) <= 0;

        public static bool operator >(Duration left, Duration right) => left.CompareTo(right) > 0;

        public static bool operator >=(Duration left, Duration right) => left.CompareTo(right) >= 0;
    }

    /// <summary>A player, written as 32 hexadecimal digits.</summary>
    public readonly struct Identity : IEquatable<Identity>, IComparable<Identity>, IComparable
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

        /// <summary>By their bytes, as the world sorts them.</summary>
        public int CompareTo(Identity other) => low == other.low ? CompareBytes(high, other.high) : CompareBytes(low, other.low);

        int IComparable.CompareTo(object other) => other == null ? 1 : CompareTo((Identity)other);

        private static int CompareBytes(ulong left, ulong right) =>
            left != right && (byte)left == (byte)right ? CompareBytes(left >> 8, right >> 8) : (byte)left - (byte)right;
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
