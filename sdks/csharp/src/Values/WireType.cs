using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>In the order of their numbers on the wire.</summary>
    public enum TypeKind
    {
        Bool, U8, U16, U32, U64, I8, I16, I32, I64, F32, F64,
        String, Bytes, Timestamp, Duration, Identity, Option, List, Struct, Enum,
    }

    /// <summary>The type of a column, an argument or a result, as a schema describes it.</summary>
    public sealed class WireType
    {
        private const int NestingMax = 64;
        private static readonly WireType ByteType = new WireType(TypeKind.U8);

        internal WireType(TypeKind kind, WireType inner = null) => (Kind, Inner) = (kind, inner);

        internal WireType(TypeKind kind, string name, IEnumerable<(string, WireType)> fields) =>
            (Kind, Name, Fields) = (kind, name, fields.ToArray());

        public TypeKind Kind { get; }

        /// <summary>What an option or a list holds.</summary>
        public WireType Inner { get; }

        /// <summary>A struct's or an enum's own name, which only generated code uses.</summary>
        public string Name { get; } = "";

        /// <summary>A struct's fields, or an enum's variants with their payloads.</summary>
        public IReadOnlyList<(string Name, WireType Type)> Fields { get; } = Array.Empty<(string, WireType)>();

        /// <summary>Bytes are a list of `u8`.</summary>
        private WireType Element => Kind == TypeKind.Bytes ? ByteType : Kind == TypeKind.List ? Inner : null;

        private bool IsUnsigned => Kind >= TypeKind.U8 && Kind <= TypeKind.U64;

        private bool IsSigned => Kind >= TypeKind.I8 && Kind <= TypeKind.I64;

        private bool IsOneByte => Kind == TypeKind.U8 || Kind == TypeKind.I8;

        /// <summary>Of an integer, after zigzag if it is signed.</summary>
        private ulong Max => ulong.MaxValue >> (64 - (8 << (Kind - (IsSigned ? TypeKind.I8 : TypeKind.U8))));

        internal static WireType Read(Reader reader, int depth = 0)
        {
            if (depth > NestingMax) throw new DecodeException("types are nested too deeply");
            var kind = (TypeKind)reader.Variant((int)TypeKind.Enum + 1);
            if (kind >= TypeKind.Struct) return ReadFields(reader, kind, ReadName(reader), depth);
            return new WireType(kind, kind >= TypeKind.Option ? Read(reader, depth + 1) : null);
        }

        internal static WireType ReadFields(Reader reader, TypeKind kind = TypeKind.Struct, string name = "", int depth = 0) =>
            new WireType(kind, name, reader.List(r => (ReadName(r), Read(r, depth + 1))));

        /// <summary>The name of anything in a schema. Attributes may precede it, and this SDK needs none of them.</summary>
        internal static string ReadName(Reader reader)
        {
            string name = reader.String();
            if (name != "#") return name;
            reader.List(attribute => (attribute.U32(), attribute.Bytes()));
            return reader.String();
        }

        internal void Write(Writer writer)
        {
            writer.Count((int)Kind);
            Inner?.Write(writer);
            if (Kind >= TypeKind.Struct) writer.String(Name).List(Fields, field => field.Type.Write(writer.String(field.Name)));
        }

        /// <summary>Apart from the names of structs and enums.</summary>
        internal bool IsSameAs(WireType other) => GrewFrom(other, true) && other.GrewFrom(this, true);

        /// <summary>Whether one of the two is the other with wider integers or more variants.</summary>
        internal bool AgreesWith(WireType other) => GrewFrom(other, false) || other.GrewFrom(this, false);

        /// <summary>Whether they agree, and a value that both have is the same bytes in each.</summary>
        internal bool EncodesLike(WireType other) => GrewFrom(other, true) || other.GrewFrom(this, true);

        /// <summary>
        /// Whether a call may use this type as it is. A call keeps its id when an enum grows, so a variant that the world lacks
        /// could be any other by the time that the call runs.
        /// </summary>
        internal bool Fits(WireType worlds) => EncodesLike(worlds) && !HasMoreVariants(worlds);

        private bool HasMoreVariants(WireType other) => Inner != null && other.Inner != null
            ? Inner.HasMoreVariants(other.Inner)
            : Fields.Count > other.Fields.Count
                || Fields.Zip(other.Fields, (ours, theirs) => ours.Type.HasMoreVariants(theirs.Type)).Any(hasMore => hasMore);

        /// <summary>
        /// This type without the fields of structs, at any depth, that the other lacks. A tuple keeps its own,
        /// since a position does not tell which of them is new.
        /// </summary>
        internal WireType TrimmedTo(WireType other)
        {
            if (Kind != other.Kind || Kind < TypeKind.Option) return this;
            if (Inner != null) return new WireType(Kind, Inner.TrimmedTo(other.Inner));
            return new WireType(Kind, Name, from field in Fields
                                            let same = other.Fields.FirstOrDefault(it => it.Name == field.Name).Type
                                            where same != null || Kind == TypeKind.Enum || Fields[0].Name == "0"
                                            select (field.Name, field.Type.TrimmedTo(same ?? field.Type)));
        }

        private bool GrewFrom(WireType older, bool sameBytes)
        {
            if (Element != null && older.Element != null) return Element.GrewFrom(older.Element, sameBytes);
            if (Kind != older.Kind)
            {
                bool isWider = Kind > older.Kind && (IsUnsigned && older.IsUnsigned || IsSigned && older.IsSigned);
                return isWider && !(sameBytes && older.IsOneByte);
            }
            if (Kind == TypeKind.Option) return Inner.GrewFrom(older.Inner, sameBytes);
            if (Kind == TypeKind.Enum ? Fields.Count < older.Fields.Count : Fields.Count != older.Fields.Count) return false;
            return Fields.Zip(older.Fields, (ours, old) => ours.Name == old.Name && ours.Type.GrewFrom(old.Type, sameBytes))
                .All(grew => grew);
        }

        internal byte[] Convert(WireType to, byte[] bytes)
        {
            var (reader, writer) = (new Reader(bytes), new Writer());
            Convert(to, reader, writer);
            reader.Finish();
            return writer.ToArray();
        }

        /// <summary>
        /// Reads a value and writes it as `to`, which must agree, at least once this type is trimmed. Throws if `to` has no such value.
        /// </summary>
        internal void Convert(WireType to, Reader reader, Writer writer)
        {
            if (Element != null)
            {
                int length = reader.Length();
                writer.Count(length);
                if (Element.IsOneByte && to.Element.IsOneByte) writer.Raw(reader, length);
                else while (length-- > 0) Element.Convert(to.Element, reader, writer);
                return;
            }
            switch (Kind)
            {
                case TypeKind.Option:
                    bool hasValue = reader.Bool();
                    writer.Bool(hasValue);
                    if (hasValue) Inner.Convert(to.Inner, reader, writer);
                    break;
                case TypeKind.Struct:
                    for (int at = 0, kept = 0; at < Fields.Count; at++)
                    {
                        var (name, type) = Fields[at];
                        if (kept < to.Fields.Count && to.Fields[kept].Name == name) type.Convert(to.Fields[kept++].Type, reader, writer);
                        else type.Convert(type, reader, new Writer());
                    }
                    break;
                case TypeKind.Enum:
                    int number = reader.Variant(Math.Min(Fields.Count, to.Fields.Count));
                    Fields[number].Type.Convert(to.Fields[number].Type, reader, writer.Count(number));
                    break;
                case TypeKind.Bool: writer.Bool(reader.Bool()); break;
                case TypeKind.F32: writer.Raw(reader, 4); break;
                case TypeKind.F64: writer.Raw(reader, 8); break;
                case TypeKind.Identity: writer.Raw(reader, 16); break;
                case TypeKind.String:
                    int length = reader.Length();
                    writer.Count(length).Raw(reader, length);
                    break;
                case TypeKind.Timestamp or TypeKind.Duration: writer.Varint(reader.Varint()); break;
                default:
                    ulong value = ReadInteger(reader);
                    if (value > to.Max) throw Reader.BadInteger();
                    if (!to.IsOneByte) writer.Varint(value);
                    else writer.Byte(IsSigned ? (int)(value >> 1) ^ -(int)(value & 1) : (int)value);
                    break;
            }
        }

        /// <summary>A signed one is returned in zigzag form, whatever its width.</summary>
        internal ulong ReadInteger(Reader reader)
        {
            if (!IsOneByte) return reader.Varint(Max);
            byte value = reader.Byte();
            return IsSigned ? (byte)((value << 1) ^ ((sbyte)value >> 7)) : value;
        }

        public override string ToString()
        {
            if (Kind >= TypeKind.Struct)
                return $"{Name}({string.Join(", ", Fields.Select(field => $"{field.Name}: {field.Type}"))})";
            return Kind.ToString().ToLowerInvariant() + (Inner == null ? "" : $"<{Inner}>");
        }
    }
}
