using System;
using System.Collections.Generic;

namespace Worldkeep
{
    public enum QueryErrorKind
    {
        /// <summary>Bad syntax, or an unknown name, or a wrong or missing parameter.</summary>
        Invalid,
        /// <summary>Valid SQL outside the supported subset.</summary>
        Unsupported,
        /// <summary>It would scan, hold or return too much.</summary>
        TooLarge,
    }

    public sealed class QueryException : Exception
    {
        private QueryException(uint? query, QueryErrorKind kind, string reason) : base(reason) => (Query, Kind) = (query, kind);

        /// <summary>The subscription at fault, if it is one of them.</summary>
        public uint? Query { get; }

        public QueryErrorKind Kind { get; }

        internal static QueryException Read(Reader reader) =>
            new QueryException(reader.Bool() ? reader.U32() : (uint?)null, (QueryErrorKind)reader.Variant(3), reader.String());
    }

    /// <summary>SQL and the values of its parameters, which are named without their colon. `Bind` returns a new query.</summary>
    public sealed class Query
    {
        /// <summary>The variants of `Value` on the wire.</summary>
        private enum Tag
        {
            Bool, Unsigned, Signed, Float, String, Bytes, Timestamp, Duration, Identity, Option, List, Struct, Enum, Named,
        }

        /// <summary>More than a value of any column has, and less than a node decodes.</summary>
        private const int DepthMax = 32;

        private readonly int count;
        private readonly byte[] parameters;

        public Query(string text) : this(text ?? throw new ArgumentNullException(nameof(text)), 0, Array.Empty<byte>()) { }

        private Query(string text, int count, byte[] parameters) => (Text, this.count, this.parameters) = (text, count, parameters);

        public string Text { get; }

        internal bool IsList { get; private set; }

        /// <summary>A subscription that keeps its own rows, with its own columns and order, apart from the tables.</summary>
        public static Query List(string text) => new Query(text) { IsList = true };

        public static implicit operator Query(string text) => new Query(text);

        public Query Bind(string name, bool value) => Bind(name, Codec.Bool, value);

        public Query Bind(string name, long value) => Bind(name, Codec.I64, value);

        public Query Bind(string name, ulong value) => Bind(name, Codec.U64, value);

        public Query Bind(string name, double value) => Bind(name, Codec.F64, value);

        public Query Bind(string name, string value) => Bind(name, Codec.String, value);

        public Query Bind(string name, Identity value) => Bind(name, Codec.Identity, value);

        /// <summary>For any other type, such as `Codec.List(Codec.U32)` or a generated one.</summary>
        public Query Bind<T>(string name, Codec<T> codec, T value)
        {
            var writer = new Writer().Raw(parameters).String(name);
            WriteValue(codec.Type, new Reader(codec.Encode(value)), writer, 0);
            return new Query(Text, count + 1, writer.ToArray()) { IsList = IsList };
        }

        internal byte[] Encode(int list = -1)
        {
            var writer = new Writer().String(Text).Count(count).Raw(parameters).Bool(list >= 0);
            return (list >= 0 ? writer.Count(list) : writer).ToArray();
        }

        private static void WriteValue(WireType type, Reader value, Writer writer, int depth)
        {
            if (depth > DepthMax) throw new ArgumentException($"a parameter is nested more than {DepthMax} deep");
            Writer Start(Tag tag) => writer.Count((int)tag);
            // By name, since a publish may reorder the fields or the variants under a standing query.
            void Named(IReadOnlyCollection<(string Name, WireType Type)> fields) =>
                Start(Tag.Named).List(fields, field => WriteValue(field.Type, value, writer.String(field.Name), depth + 1));
            switch (type.Kind)
            {
                case >= TypeKind.U8 and <= TypeKind.U64: Start(Tag.Unsigned).Varint(type.ReadInteger(value)); break;
                case >= TypeKind.I8 and <= TypeKind.I64: Start(Tag.Signed).Varint(type.ReadInteger(value)); break;
                case TypeKind.F32: Codec.F64.Write(Start(Tag.Float), Codec.F32.Read(value)); break;
                case TypeKind.Bool: Start(Tag.Bool).Raw(value, 1); break;
                case TypeKind.Option:
                    bool hasValue = value.Bool();
                    Start(Tag.Option).Bool(hasValue);
                    if (hasValue) WriteValue(type.Inner, value, writer, depth + 1);
                    break;
                case TypeKind.List:
                    int length = value.Length();
                    Start(Tag.List).Count(length);
                    while (length-- > 0) WriteValue(type.Inner, value, writer, depth + 1);
                    break;
                case TypeKind.Struct: Named(type.Fields); break;
                case TypeKind.Enum when value.UnknownVariant() is string later: Named(new[] { (later, Codec.Unit.Type) }); break;
                case TypeKind.Enum: Named(new[] { type.Fields[value.Int()] }); break;
                // From `F64` to `Identity`, the two enums have the same order.
                default: type.Copy(value, Start(Tag.Float + (type.Kind - TypeKind.F64))); break;
            }
        }
    }

    /// <summary>Adds, replaces and drops queries, whole or not at all. Drops come first.</summary>
    public sealed class QueryChange
    {
        public List<uint> Drop { get; } = new List<uint>();

        /// <summary>By id. One that is in use is replaced.</summary>
        public Dictionary<uint, Query> Set { get; } = new Dictionary<uint, Query>();
    }
}
