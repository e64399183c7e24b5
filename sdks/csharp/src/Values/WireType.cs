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
        internal const string ArrayName = "[]";
        private const int NestingMax = 64;
        private static readonly WireType ByteType = new WireType(TypeKind.U8);

        internal WireType(TypeKind kind, WireType inner = null) => (Kind, Inner) = (kind, inner);

        internal WireType(TypeKind kind, string name, IEnumerable<(string Name, WireType Type)> fields)
            : this(kind, name, fields.Select(field => new Member(field.Name, field.Type)).ToArray()) { }

        internal WireType(TypeKind kind, string name, Member[] members) =>
            (Kind, Name, Members, Fields) = (kind, name, members, Array.ConvertAll(members, it => (it.Name, it.Type)));

        public TypeKind Kind { get; }

        /// <summary>What an option or a list holds.</summary>
        public WireType Inner { get; }

        /// <summary>A struct's or an enum's own name, which only generated code uses.</summary>
        public string Name { get; } = "";

        /// <summary>A struct's fields, or an enum's variants with their payloads.</summary>
        public IReadOnlyList<(string Name, WireType Type)> Fields { get; } = Array.Empty<(string, WireType)>();

        /// <summary>The same as <see cref="Fields"/>, with their attributes.</summary>
        internal Member[] Members { get; } = Array.Empty<Member>();

        /// <summary>On the wire an array is a struct of numbered fields.</summary>
        public bool IsArray => Name == ArrayName && Members.Length > 0;

        internal bool IsEmpty => Kind == TypeKind.Struct && Array.TrueForAll(Members, it => it.Type.IsEmpty);

        internal bool IsFloat => Kind is TypeKind.F32 or TypeKind.F64;

        internal bool IsNumber => Kind >= TypeKind.U8 && Kind <= TypeKind.F64;

        /// <summary>Bytes are a list of `u8`.</summary>
        internal WireType Element => Kind == TypeKind.Bytes ? ByteType : Kind == TypeKind.List ? Inner : null;

        internal bool IsSigned => Kind >= TypeKind.I8 && Kind <= TypeKind.I64;

        internal bool IsOneByte => Kind == TypeKind.U8 || Kind == TypeKind.I8;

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
            new WireType(kind, name, reader.List(r => Member.Read(r, depth + 1)));

        /// <summary>A name whose attributes this SDK needs none of.</summary>
        internal static string ReadName(Reader reader) => new Named(reader).Name;

        internal void Write(Writer writer)
        {
            writer.Count((int)Kind);
            Inner?.Write(writer);
            if (Kind >= TypeKind.Struct) writer.String(Name).List(Members, member => member.Write(writer));
        }

        /// <summary>Apart from the names of structs and enums, and from attributes.</summary>
        internal bool IsSameAs(WireType other)
        {
            if (Element != null) return other.Element != null && Element.IsSameAs(other.Element);
            if (Kind != other.Kind || Members.Length != other.Members.Length) return false;
            for (int at = 0; at < Members.Length; at++)
            {
                if (Members[at].Name != other.Members[at].Name || !Members[at].Type.IsSameAs(other.Members[at].Type)) return false;
            }
            return Inner == null || Inner.IsSameAs(other.Inner);
        }

        /// <param name="mayBeUnknown">Only the game's own values can hold a <see cref="Crossing.UnknownVariant"/>.</param>
        internal void Skip(Reader reader, bool mayBeUnknown = false)
        {
            switch (Kind)
            {
                case TypeKind.Bool: reader.Bool(); break;
                case TypeKind.F32: reader.Skip(4); break;
                case TypeKind.F64: reader.Skip(8); break;
                case TypeKind.Identity: reader.Skip(16); break;
                case TypeKind.String or TypeKind.Bytes: reader.Skip(reader.Length()); break;
                case TypeKind.Timestamp or TypeKind.Duration: reader.Varint(); break;
                case TypeKind.Option or TypeKind.List:
                    for (int left = ReadCount(reader); left > 0; left--) Inner.Skip(reader, mayBeUnknown);
                    break;
                case TypeKind.Struct:
                    foreach (var member in Members) member.Type.Skip(reader, mayBeUnknown);
                    break;
                case TypeKind.Enum when mayBeUnknown && reader.UnknownVariant() != null: break;
                case TypeKind.Enum: Members[reader.Variant(Members.Length)].Type.Skip(reader, mayBeUnknown); break;
                default: ReadInteger(reader); break;
            }
        }

        internal void Copy(Reader reader, Writer writer)
        {
            int start = reader.Position;
            Skip(reader);
            writer.Raw(reader.Buffer, start, reader.Position - start);
        }

        /// <summary>An option is a list of none or one.</summary>
        internal int ReadCount(Reader reader) => Kind == TypeKind.Option ? reader.Variant(2) : reader.Length();

        /// <summary>Takes what <see cref="ReadInteger"/> returns.</summary>
        internal void WriteInteger(Writer writer, ulong value)
        {
            if (value > Max) throw Reader.BadInteger();
            if (!IsOneByte) writer.Varint(value);
            else writer.Byte(IsSigned ? (int)(value >> 1) ^ -(int)(value & 1) : (int)value);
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
