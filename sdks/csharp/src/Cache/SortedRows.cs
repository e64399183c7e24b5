using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>
    /// A list's rows in its order, until they next change. The cache holds them as a table without bindings, in the world's types.
    /// </summary>
    internal sealed class SortedRows
    {
        public readonly DynamicRow[] Rows;
        private readonly Shape shape;
        private readonly Codec<DynamicRow> codec;
        private TableDef typedAs;
        private object typed;

        public SortedRows(Shape shape, Items<DynamicRow> rows)
        {
            var def = TableDef<DynamicRow>.Dynamic(shape);
            (this.shape, codec) = (shape, def.Row);
            var (entries, plain, key, reader) = (new List<Entry>(rows.Count), new Writer(), new Writer(), new Reader());
            foreach (var row in rows)
            {
                var entry = new Entry { Row = row };
                key.Clear();
                for (int at = 0; at < shape.Order.Length; at++)
                {
                    var column = def.Columns[shape.Order[at].Column];
                    column.Write(plain.Clear(), ref entry.Row);
                    WriteSortKey(shape.Row.Members[shape.Order[at].Column].Type, reader.Over(plain), key, shape.Order[at].Descends ? 0xff : 0);
                }
                entry.Key = key.ToArray();
                entries.Add(entry);
            }
            entries.Sort((left, right) => Compare(left.Key, right.Key));
            Rows = new DynamicRow[rows.Count];
            for (int at = 0; at < Rows.Length; at++) Rows[at] = entries[at].Row;
        }

        public TRow[] As<TRow>(TableDef<TRow> def) where TRow : struct
        {
            if (typedAs == def) return (TRow[])typed;
            var (rows, rowReader, writer, reader) = (new TRow[Rows.Length], new RowReader<TRow>(shape, def), new Writer(), new Reader());
            for (int at = 0; at < rows.Length; at++)
            {
                codec.Write(writer.Clear(), Rows[at]);
                rows[at] = rowReader.ReadRow(reader.Over(writer));
            }
            (typedAs, typed) = (def, rows);
            return rows;
        }

        private sealed class Entry
        {
            public DynamicRow Row;
            public byte[] Key;
        }

        /// <summary>No key starts with another.</summary>
        private static int Compare(byte[] left, byte[] right)
        {
            for (int at = 0; at < left.Length; at++)
            {
                if (left[at] != right[at]) return left[at] - right[at];
            }
            return 0;
        }

        /// <summary>Bytes that sort as a node sorts the values, or backward if each is flipped.</summary>
        private static void WriteSortKey(WireType type, Reader value, Writer key, int flip)
        {
            void Add(ulong number, int bytes = 8)
            {
                while (bytes-- > 0) key.Byte((byte)(number >> 8 * bytes) ^ flip);
            }
            const ulong Sign = 1UL << 63;
            void AddZigzag(ulong number) => Add(number >> 1 ^ (0 - (number & 1)) ^ Sign);
            switch (type.Kind)
            {
                case TypeKind.Bool: Add(value.Byte(), 1); break;
                case TypeKind.Duration: Add(value.Varint()); break;
                case TypeKind.Timestamp: AddZigzag(value.Varint()); break;
                case <= TypeKind.U64: Add(type.ReadInteger(value)); break;
                case <= TypeKind.I64: AddZigzag(type.ReadInteger(value)); break;
                case TypeKind.F32 or TypeKind.F64:
                    double real = type.Kind == TypeKind.F32 ? Codec.F32.Read(value) : Codec.F64.Read(value);
                    ulong bits = (ulong)BitConverter.DoubleToInt64Bits(real);
                    Add(double.IsNaN(real) ? ulong.MaxValue : real < 0 ? ~bits : bits | Sign);
                    break;
                case TypeKind.Identity:
                    for (int at = 0; at < 16; at++) Add(value.Byte(), 1);
                    break;
                case TypeKind.Struct:
                    foreach (var member in type.Members) WriteSortKey(member.Type, value, key, flip);
                    break;
                case TypeKind.Enum:
                    int variant = value.Variant(type.Members.Length);
                    var (high, low) = Member.NumberOf(type.Members, variant);
                    Add((ulong)high ^ Sign);
                    Add(low);
                    WriteSortKey(type.Members[variant].Type, value, key, flip);
                    break;
                default:
                    for (int left = type.ReadCount(value); left > 0; left--)
                    {
                        Add(1, 1);
                        if (type.Inner == null) Add(value.Byte(), 1);
                        else WriteSortKey(type.Inner, value, key, flip);
                    }
                    Add(0, 1);
                    break;
            }
        }
    }
}
