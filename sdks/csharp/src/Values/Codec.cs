using System;
using System.Collections.Generic;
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

        /// <summary>The same bytes, from a field that may never have been set. It is then written as its default.</summary>
        public Codec<Defaulted<T, TDefault>> WithDefault<TDefault>() where TDefault : struct, IDefault<T> =>
            Wrap(value => new Defaulted<T, TDefault>(value), given => given.Read());

        /// <summary>A map of the SDK's own, which loses nothing.</summary>
        internal Codec<TOther> Wrap<TOther>(Func<T, TOther> to, Func<TOther, T> from) => As(to, from, IsMapped);

        private Codec<TOther> As<TOther>(Func<T, TOther> to, Func<TOther, T> from, bool isMapped) =>
            new Codec<TOther>(Type, reader => to(Read(reader)), (writer, value) => Write(writer, from(value)), isMapped);

        /// <summary>A field or a column of this type, such as `Field("gold", (ref Account row) => ref row.Gold)`.</summary>
        /// <remarks>`encodedDefault` is its value with a world that lacks it, and `was` its name in an earlier release.</remarks>
        public Field<TOwner> Field<TOwner>(string name, Place<TOwner, T> place, byte[] encodedDefault = null, string was = null) =>
            new Field<TOwner, T>(new Member(name, Type, encodedDefault, was), this, place);

        /// <summary>This enum, with the name that a variant had in an earlier release.</summary>
        public Codec<T> Renamed(string variant, string was)
        {
            var members = Array.ConvertAll(Type.Members, it => it.Name == variant ? new Member(variant, it.Type, was: was) : it);
            return new Codec<T>(new WireType(Type.Kind, Type.Name, members), Read, Write, IsMapped);
        }

        /// <summary>The name of an enum's variant if only a later release has it, and otherwise null.</summary>
        public string UnknownVariant(T value) => Type.Kind == TypeKind.Enum ? new Reader(Encode(value)).UnknownVariant() : null;

        /// <summary>A variant of `TEnum` whose payload is this type, which must be a subclass of it.</summary>
        public Variant<TEnum> Variant<TEnum>(string name) where TEnum : class =>
            new Variant<TEnum>(name, value => value is T, Wrap(value => (TEnum)(object)value, value => (T)(object)value));
    }

    /// <summary>Where a field is in its owner.</summary>
    public delegate ref T Place<TOwner, T>(ref TOwner owner);

    public abstract class Field<TOwner>
    {
        internal readonly Member Member;
        internal readonly bool IsMapped;
        internal string[] Orders = Array.Empty<string>();

        private protected Field(Member member, bool isMapped) => (Member, IsMapped) = (member, isMapped);

        /// <summary>For generated code: a column, with a mark for the order of each tuple in it.</summary>
        public Field<TOwner> WithOrders(params string[] orders)
        {
            var column = (Field<TOwner>)MemberwiseClone();
            column.Orders = orders;
            return column;
        }

        internal string Name => Member.Name;

        internal WireType Type => Member.Type;

        internal abstract void Read(Reader reader, ref TOwner owner);

        internal abstract void Write(Writer writer, ref TOwner owner);

        internal abstract void Copy(ref TOwner from, ref TOwner to);
    }

    internal sealed class Field<TOwner, T> : Field<TOwner>
    {
        private readonly Codec<T> codec;
        private readonly Place<TOwner, T> place;

        public Field(Member member, Codec<T> codec, Place<TOwner, T> place) : base(member, codec.IsMapped) =>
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

        /// <summary>An array that always has this length.</summary>
        public static Codec<T[]> ArrayOf<T>(Codec<T> element, int length) => new Codec<T[]>(
            new WireType(TypeKind.Struct, WireType.ArrayName, Enumerable.Range(0, length).Select(at => (at.ToString(), element.Type))),
            reader =>
            {
                var items = new T[length];
                for (int at = 0; at < length; at++) items[at] = element.Read(reader);
                return items;
            },
            (writer, items) =>
            {
                if (Writer.Required(items).Length != length)
                    throw new ArgumentException($"expected an array of {length}, found one of {items.Length}");
                foreach (T item in items) element.Write(writer, item);
            },
            element.IsMapped);

        public static Codec<T> Struct<T>(string name, params Field<T>[] fields) where T : struct =>
            Record(name, () => default, fields);

        /// <summary>A struct on the wire that is a class in C#.</summary>
        public static Codec<T> Record<T>(string name, Func<T> create, params Field<T>[] fields) => new Codec<T>(
            new WireType(TypeKind.Struct, name, Array.ConvertAll(fields, field => field.Member)),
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

        /// <summary>
        /// An enum without payloads, as the position of its variant. Those of later releases get the next numbers, in the order
        /// in which this process meets them.
        /// </summary>
        public static Codec<int> Enum(string name, params string[] variants)
        {
            var later = new List<string>();
            int NumberOf(string variant)
            {
                lock (later)
                {
                    if (!later.Contains(variant)) later.Add(variant);
                    return variants.Length + later.IndexOf(variant);
                }
            }
            string NameOf(int number)
            {
                lock (later) return later.ElementAtOrDefault(number - variants.Length) ?? throw NoVariant(name, number);
            }
            return new Codec<int>(
                new WireType(TypeKind.Enum, name, variants.Select(variant => (variant, Unit.Type))),
                reader => reader.UnknownVariant() is string variant ? NumberOf(variant) : reader.Variant(variants.Length),
                (writer, number) =>
                {
                    if ((uint)number < variants.Length) writer.Count(number);
                    else writer.Varint(Crossing.UnknownVariant).String(NameOf(number));
                });
        }

        /// <summary>For <see cref="Union"/>: stands for the variants of later releases. `nameOf` is null for any other.</summary>
        public static Variant<T> Unknown<T>(Func<string, T> create, Func<T, string> nameOf) where T : class =>
            new Variant<T>(null, value => nameOf(value) != null, String.Wrap(create, nameOf));

        public static Codec<T> Union<T>(string name, params Variant<T>[] variants) where T : class
        {
            var unknown = Array.Find(variants, variant => variant.Name == null);
            variants = Array.FindAll(variants, variant => variant != unknown);
            return new Codec<T>(
                new WireType(TypeKind.Enum, name, variants.Select(variant => (variant.Name, variant.Payload.Type))),
                reader =>
                {
                    ulong number = reader.Varint();
                    if (number < (ulong)variants.Length) return variants[number].Payload.Read(reader);
                    return number == Crossing.UnknownVariant && unknown != null
                        ? unknown.Payload.Read(reader)
                        : throw new DecodeException($"{name} has no such variant");
                },
                (writer, value) =>
                {
                    // A later release's variant may share its class with the game's own unknown one.
                    int number = unknown?.Matches(Writer.Required(value)) == true ? variants.Length : 0;
                    while (number < variants.Length && !variants[number].Matches(Writer.Required(value))) number++;
                    if (number < variants.Length) variants[number].Payload.Write(writer.Count(number), value);
                    else if (unknown?.Matches(value) == true) unknown.Payload.Write(writer.Varint(Crossing.UnknownVariant), value);
                    else throw NoVariant(name, value);
                },
                variants.Any(variant => variant.Payload.IsMapped));
        }

        private static ArgumentException NoVariant(string name, object value) =>
            new ArgumentException($"{value} is no variant of {name}");
    }
}
