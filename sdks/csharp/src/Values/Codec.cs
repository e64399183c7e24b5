using System;
using System.Linq;

namespace Worldkeep
{
    /// <summary>How a C# type is written on the wire. <see cref="Codec"/> makes them.</summary>
    public sealed class Codec<T>
    {
        internal readonly Func<Reader, T> Read;
        internal readonly Action<Writer, T> Write;
        /// <summary>Whether some part of it is a <see cref="Map"/>, so that it may write other bytes than it has read.</summary>
        internal readonly bool IsMapped;

        internal Codec(WireType type, Func<Reader, T> read, Action<Writer, T> write, bool isMapped = false) =>
            (Type, Read, Write, IsMapped) = (type, read, write, isMapped);

        public WireType Type { get; }

        public byte[] Encode(T value)
        {
            var writer = new Writer();
            Write(writer, value);
            return writer.ToArray();
        }

        /// <exception cref="DecodeException">The bytes are not exactly one value.</exception>
        public T Decode(byte[] bytes)
        {
            var reader = new Reader(bytes);
            T value = Read(reader);
            reader.Finish();
            return value;
        }

        /// <summary>The same bytes as another C# type.</summary>
        public Codec<TOther> Map<TOther>(Func<T, TOther> to, Func<TOther, T> from) => As(to, from, isMapped: true);

        /// <summary>A map of the SDK's own, which loses nothing.</summary>
        internal Codec<TOther> Wrap<TOther>(Func<T, TOther> to, Func<TOther, T> from) => As(to, from, IsMapped);

        private Codec<TOther> As<TOther>(Func<T, TOther> to, Func<TOther, T> from, bool isMapped) =>
            new Codec<TOther>(Type, reader => to(Read(reader)), (writer, value) => Write(writer, from(value)), isMapped);

        /// <summary>A field or a column of this type, such as `Field("gold", (ref Account row) => ref row.Gold)`.</summary>
        public Field<TOwner> Field<TOwner>(string name, Place<TOwner, T> place) => new Field<TOwner, T>(name, this, place);

        /// <summary>A variant of `TEnum` whose payload is this type, which must be a subclass of it.</summary>
        public Variant<TEnum> Variant<TEnum>(string name) where TEnum : class =>
            new Variant<TEnum>(name, value => value is T, Wrap(value => (TEnum)(object)value, value => (T)(object)value));
    }

    /// <summary>Where a field is in its owner.</summary>
    public delegate ref T Place<TOwner, T>(ref TOwner owner);

    public abstract class Field<TOwner>
    {
        internal readonly string Name;
        internal readonly WireType Type;
        internal readonly bool IsMapped;

        private protected Field(string name, WireType type, bool isMapped) => (Name, Type, IsMapped) = (name, type, isMapped);

        internal abstract void Read(Reader reader, ref TOwner owner);

        internal abstract void Write(Writer writer, ref TOwner owner);

        internal abstract void Copy(ref TOwner from, ref TOwner to);
    }

    internal sealed class Field<TOwner, T> : Field<TOwner>
    {
        private readonly Codec<T> codec;
        private readonly Place<TOwner, T> place;

        public Field(string name, Codec<T> codec, Place<TOwner, T> place) : base(name, codec.Type, codec.IsMapped) =>
            (this.codec, this.place) = (codec, place);

        internal override void Read(Reader reader, ref TOwner owner) => place(ref owner) = codec.Read(reader);

        internal override void Write(Writer writer, ref TOwner owner) => codec.Write(writer, place(ref owner));

        internal override void Copy(ref TOwner from, ref TOwner to) => place(ref to) = place(ref from);
    }

    public sealed class Variant<TEnum>
    {
        internal readonly string Name;
        internal readonly Func<TEnum, bool> Matches;
        internal readonly Codec<TEnum> Payload;

        internal Variant(string name, Func<TEnum, bool> matches, Codec<TEnum> payload) =>
            (Name, Matches, Payload) = (name, matches, payload);
    }

    /// <summary>The codecs that generated bindings are made of.</summary>
    public static class Codec
    {
        public static readonly Codec<bool> Bool = Scalar(TypeKind.Bool, r => r.Bool(), (w, v) => w.Bool(v));
        public static readonly Codec<byte> U8 = Scalar(TypeKind.U8, r => r.Byte(), (w, v) => w.Byte(v));
        public static readonly Codec<ushort> U16 =
            Scalar(TypeKind.U16, r => (ushort)r.Varint(ushort.MaxValue), (w, v) => w.Varint(v));
        public static readonly Codec<uint> U32 = Scalar(TypeKind.U32, r => r.U32(), (w, v) => w.Varint(v));
        public static readonly Codec<ulong> U64 = Scalar(TypeKind.U64, r => r.Varint(), (w, v) => w.Varint(v));
        public static readonly Codec<sbyte> I8 = Scalar(TypeKind.I8, r => (sbyte)r.Byte(), (w, v) => w.Byte(v));
        public static readonly Codec<short> I16 =
            Scalar(TypeKind.I16, r => (short)r.Zigzag(ushort.MaxValue), (w, v) => w.Zigzag(v));
        public static readonly Codec<int> I32 = Scalar(TypeKind.I32, r => (int)r.Zigzag(uint.MaxValue), (w, v) => w.Zigzag(v));
        public static readonly Codec<long> I64 = Scalar(TypeKind.I64, r => r.Zigzag(ulong.MaxValue), (w, v) => w.Zigzag(v));
        public static readonly Codec<float> F32 = Scalar(
            TypeKind.F32,
            r => new FloatBits { Bits = (uint)r.Fixed(4) }.Float,
            (w, v) => w.Fixed(new FloatBits { Float = v }.Bits, 4));
        public static readonly Codec<double> F64 = Scalar(
            TypeKind.F64,
            r => BitConverter.Int64BitsToDouble((long)r.Fixed(8)),
            (w, v) => w.Fixed((ulong)BitConverter.DoubleToInt64Bits(v), 8));
        public static readonly Codec<string> String = Scalar(TypeKind.String, r => r.String(), (w, v) => w.String(v));
        public static readonly Codec<byte[]> Bytes = Scalar(TypeKind.Bytes, r => r.Bytes(), (w, v) => w.Bytes(v));
        public static readonly Codec<Timestamp> Timestamp = Scalar(
            TypeKind.Timestamp, r => new Timestamp(r.Zigzag(ulong.MaxValue)), (w, v) => w.Zigzag(v.Micros));
        public static readonly Codec<Duration> Duration =
            Scalar(TypeKind.Duration, r => new Duration(r.Varint()), (w, v) => w.Varint(v.Micros));
        public static readonly Codec<Identity> Identity = Scalar(TypeKind.Identity, r => new Identity(r), (w, v) => v.Write(w));
        public static readonly Codec<Unit> Unit = Struct<Unit>("");

        private static Codec<T> Scalar<T>(TypeKind kind, Func<Reader, T> read, Action<Writer, T> write) =>
            new Codec<T>(new WireType(kind), read, write);

        public static Codec<Option<T>> Option<T>(Codec<T> inner) => new Codec<Option<T>>(
            new WireType(TypeKind.Option, inner.Type),
            reader => reader.Bool() ? new Option<T>(inner.Read(reader)) : default(Option<T>),
            (writer, option) =>
            {
                writer.Bool(option.HasValue);
                if (option.HasValue) inner.Write(writer, option.Value);
            },
            inner.IsMapped);

        public static Codec<T[]> List<T>(Codec<T> element) => new Codec<T[]>(
            new WireType(TypeKind.List, element.Type),
            reader => reader.List(element.Read),
            (writer, items) =>
            {
                writer.Count(Writer.Required(items).Length);
                foreach (T item in items) element.Write(writer, item);
            },
            element.IsMapped);

        public static Codec<T> Struct<T>(string name, params Field<T>[] fields) where T : struct =>
            Record(name, () => default, fields);

        /// <summary>A struct on the wire that is a class in C#.</summary>
        public static Codec<T> Record<T>(string name, Func<T> create, params Field<T>[] fields) => new Codec<T>(
            new WireType(TypeKind.Struct, name, fields.Select(field => (field.Name, field.Type))),
            reader =>
            {
                T value = create();
                foreach (var field in fields) field.Read(reader, ref value);
                return value;
            },
            (writer, value) =>
            {
                foreach (var field in fields) field.Write(writer, ref value);
            },
            fields.Any(field => field.IsMapped));

        /// <summary>An enum without payloads, as the number of its variant.</summary>
        public static Codec<int> Enum(string name, params string[] variants) => new Codec<int>(
            new WireType(TypeKind.Enum, name, variants.Select(variant => (variant, Unit.Type))),
            reader => reader.Variant(variants.Length),
            (writer, number) => writer.Count((uint)number < variants.Length ? number : throw NoVariant(name, number)));

        public static Codec<T> Union<T>(string name, params Variant<T>[] variants) where T : class => new Codec<T>(
            new WireType(TypeKind.Enum, name, variants.Select(variant => (variant.Name, variant.Payload.Type))),
            reader => variants[reader.Variant(variants.Length)].Payload.Read(reader),
            (writer, value) =>
            {
                int number = 0;
                while (number < variants.Length && !variants[number].Matches(Writer.Required(value))) number++;
                if (number == variants.Length) throw NoVariant(name, value);
                variants[number].Payload.Write(writer.Count(number), value);
            },
            variants.Any(variant => variant.Payload.IsMapped));

        private static ArgumentException NoVariant(string name, object value) =>
            new ArgumentException($"{value} is no variant of {name}");
    }
}
