using System;
using System.Linq;

namespace Worldkeep
{
    /// <summary>Positions in a row type's columns, of which a table has 128 at most.</summary>
    internal struct ColumnSet
    {
        private ulong low, high;

        public bool IsEmpty => (low | high) == 0;

        public void Add(int column) => (column < 64 ? ref low : ref high) |= 1UL << (column % 64);

        public bool Has(int column) => ((column < 64 ? low : high) >> (column % 64) & 1) != 0;
    }

    /// <summary>
    /// Reads one shape's bytes as a row type, for one thread. Columns are matched by name and others are left out, so a client
    /// keeps playing after the schema has grown.
    /// </summary>
    internal sealed class RowReader<TRow> where TRow : struct
    {
        private readonly Shape shape;
        private readonly TableDef<TRow> table;
        /// <summary>
        /// For each of the shape's columns: its place in the row type or -1, whether it has another type there, and whether that
        /// lacks fields.
        /// </summary>
        private readonly (WireType Type, int Own, bool Differs, bool IsTrimmed)[] columns;
        private readonly Writer converted = new Writer(), old = new Writer(), spliced = new Writer();
        private readonly Reader scratch = new Reader(), oldReader = new Reader();

        public RowReader(Shape shape, TableDef<TRow> table)
        {
            (this.shape, this.table) = (shape, table);
            foreach (var own in table.Columns)
            {
                var theirs = shape.Row.Fields.FirstOrDefault(field => field.Name == own.Name).Type
                    ?? throw Ending.Incompatible($"`{shape.Name}` has no column `{own.Name}`, or the queries do not select it");
                // Without a part of its key, a row could be taken for another.
                bool isKey = shape.Key.Any(at => shape.Row.Fields[at].Name == own.Name);
                if (!(isKey ? theirs : theirs.TrimmedTo(own.Type)).AgreesWith(own.Type))
                    throw Ending.Incompatible($"`{shape.Name}.{own.Name}` is {theirs}, not {own.Type}");
            }
            columns = shape.Row.Fields.Select(field =>
            {
                int own = Array.FindIndex(table.Columns, column => column.Name == field.Name);
                var ours = own < 0 ? field.Type : table.Columns[own].Type;
                return (field.Type, own, !field.Type.IsSameAs(ours), !field.Type.AgreesWith(ours));
            }).ToArray();
        }

        /// <summary>One-off queries need no key, so only the cache asks for this.</summary>
        public void CheckKey()
        {
            string theirs = string.Join(", ", shape.Key.Select(at => shape.Row.Fields[at].Name));
            string ours = string.Join(", ", table.Key.Select(at => table.Columns[at].Name));
            if (theirs != ours) throw Ending.Incompatible($"the key of `{shape.Name}` is ({theirs}), not ({ours})");
        }

        public TRow ReadRow(Reader reader)
        {
            TRow row = table.Detach(default);
            for (int at = 0; at < columns.Length; at++) ReadColumn(at, reader, ref row);
            return row;
        }

        /// <summary>For the cache.</summary>
        public TRow ReadRow(Reader reader, ref Originals originals)
        {
            TRow row = table.Detach(default);
            for (int at = 0; at < columns.Length; at++) ReadColumn(at, reader, ref row, ref originals);
            return row;
        }

        /// <summary>Returns a row that has only its key.</summary>
        public TRow ReadKey(Reader reader)
        {
            TRow row = table.Detach(default);
            foreach (int at in shape.Key) ReadColumn(at, reader, ref row);
            return row;
        }

        /// <summary>In the row type's own encoding, which outlasts a change of shape.</summary>
        public RowKey KeyOf(ref TRow row)
        {
            converted.Clear();
            foreach (int at in table.Key) table.Columns[at].Write(converted, ref row);
            return new RowKey(scratch.Over(converted));
        }

        /// <summary>Returns the row type's columns that it has set.</summary>
        public ColumnSet ReadPatch(Reader reader, ref TRow row, ref Originals originals)
        {
            var changed = default(ColumnSet);
            for (int mask = ReadMask(reader), at = 0; at < columns.Length; at++)
            {
                if (!IsMarked(reader, mask, at)) continue;
                ReadColumn(at, reader, ref row, ref originals);
                if (columns[at].Own >= 0) changed.Add(columns[at].Own);
            }
            return changed;
        }

        /// <summary>
        /// Applies a splice to the row, or only reads past it. Returns whether it names a column of the row type.
        /// </summary>
        public bool ReadSplice(Reader reader, ref TRow row, ref Originals originals, bool applies)
        {
            bool touches = false;
            for (int mask = ReadMask(reader), at = 0; at < columns.Length; at++)
            {
                if (!IsMarked(reader, mask, at)) continue;
                touches |= columns[at].Own >= 0;
                var before = applies && columns[at].Own >= 0 ? EncodingOf(at, ref row, originals) : null;
                spliced.Clear();
                for (int edits = reader.Length(); edits > 0; edits--)
                {
                    var (kept, dropped, added) = (reader.Int(), reader.Int(), reader.Length());
                    if (before != null) spliced.Raw(before, kept);
                    before?.Skip(dropped);
                    spliced.Raw(reader, added);
                }
                if (before == null) continue;
                spliced.Raw(before, before.Left);
                ReadColumn(at, oldReader.Over(spliced), ref row, ref originals);
                oldReader.Finish();
            }
            return touches;
        }

        /// <summary>As the node has it.</summary>
        private Reader EncodingOf(int at, ref TRow row, Originals originals)
        {
            var own = table.Columns[columns[at].Own];
            if (originals[columns[at].Own] is byte[] original) return oldReader.Over(old.Clear().Raw(original));
            own.Write(converted.Clear(), ref row);
            own.Type.Convert(columns[at].Type, scratch.Over(converted), old.Clear());
            return oldReader.Over(old);
        }

        private int ReadMask(Reader reader)
        {
            int mask = reader.Skip((columns.Length + 7) / 8);
            if (columns.Length % 8 != 0 && reader.Buffer[reader.Position - 1] >> (columns.Length % 8) != 0)
                throw new DecodeException("a patch names a column that does not exist");
            return mask;
        }

        private static bool IsMarked(Reader reader, int mask, int column) =>
            (reader.Buffer[mask + (column >> 3)] >> (column & 7) & 1) != 0;

        private void ReadColumn(int at, Reader reader, ref TRow row, ref Originals originals)
        {
            var (own, start) = (columns[at].Own, reader.Position);
            ReadColumn(at, reader, ref row);
            if (own < 0 || !(table.Columns[own].IsMapped || columns[at].IsTrimmed)) return;
            // Where the types differ, this has the value in the row type's already.
            if (!columns[at].Differs) converted.Clear().Raw(reader.Buffer, start, reader.Position - start);
            bool isExact = !columns[at].IsTrimmed && WritesBack(table.Columns[own], ref row, converted);
            originals = originals.With(own, isExact ? null : converted.Clear().Raw(reader.Buffer, start, reader.Position - start).ToArray());
        }

        private bool WritesBack(Field<TRow> column, ref TRow row, Writer bytes)
        {
            try
            {
                column.Write(old.Clear(), ref row);
                return old.HasSameBytes(bytes);
            }
            catch (Exception)
            {
                // The game's own map has no way back for this value.
                return false;
            }
        }

        private void ReadColumn(int at, Reader reader, ref TRow row)
        {
            ref var column = ref columns[at];
            if (column.Own < 0)
            {
                column.Type.Convert(column.Type, reader, converted.Clear());
                return;
            }
            var (own, start) = (table.Columns[column.Own], reader.Position);
            try
            {
                if (column.Differs) column.Type.Convert(own.Type, reader, converted.Clear());
                own.Read(column.Differs ? scratch.Over(converted) : reader, ref row);
            }
            catch (Exception error)
            {
                // This throws if the node is at fault. Otherwise the row type is, and another connection would not help.
                reader.Position = start;
                Dynamic.CodecOf(column.Type).Read(reader);
                throw Ending.Incompatible($"a value of `{shape.Name}.{own.Name}` does not fit: {error.Message}", error);
            }
        }
    }
}
