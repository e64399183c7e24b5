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
    /// Reads one shape's bytes as a row type, for one thread. Columns are matched by name, so a client keeps playing with
    /// other releases of the game.
    /// </summary>
    internal sealed class RowReader<TRow> where TRow : struct
    {
        private readonly Shape shape;
        private readonly TableDef<TRow> table;
        /// <summary>
        /// For each of the shape's columns: its place in the row type or -1. If it has another type there, also the way there, and
        /// the way back unless that would give other bytes.
        /// </summary>
        private readonly (WireType Type, int Own, Recode There, Recode Back)[] columns;
        /// <summary>Has the defaults of the columns that the shape lacks.</summary>
        private readonly TRow blank;
        /// <summary>Set if there can be rows that the row type's key cannot tell apart.</summary>
        private (Recode There, Recode Back) lossyKey;
        private readonly Writer converted = new Writer(), old = new Writer(), spliced = new Writer();
        private readonly Reader scratch = new Reader(), oldReader = new Reader();

        public RowReader(Shape shape, TableDef<TRow> table)
        {
            (this.shape, this.table) = (shape, table);
            columns = Array.ConvertAll(shape.Row.Members, column => (column.Type, -1, (Recode)null, (Recode)null));
            for (int own = 0; own < table.Columns.Length; own++)
            {
                var (field, at) = (table.Columns[own], PlaceOf(own));
                if (at >= 0) Bind(at, own);
                else if (field.Member.StandIn is byte[] bytes && !IsNeeded(field.Member)) field.Read(new Reader(bytes), ref blank);
                else throw Ending.Incompatible($"`{shape.Name}` has no column `{field.Name}`, or the queries do not select it");
            }
            if (Crossing.ReusedNameProblem(shape.Row.Members, table.Row.Type.Members) is string problem)
                throw Ending.Incompatible($"`{shape.Name}`: {problem}");
        }

        private bool IsNeeded(Member column) =>
            shape.IsUnselected(column.Name) || shape.IsUnselected(column.Was) || Crossing.Reading(shape.GoneFields).IsGone(column);

        /// <summary>Another column may have the former name of one that was left out.</summary>
        private int PlaceOf(int own) => shape.IsUnselected(table.Columns[own].Name)
            ? -1
            : table.Columns[own].Member.Counterpart(table.Row.Type.Members, shape.Row.Members);

        private void Bind(int at, int own)
        {
            var (theirs, ours) = (columns[at].Type, table.Columns[own].Type);
            columns[at].Own = own;
            if (Array.Exists(table.Columns[own].Orders, it => Array.IndexOf(shape.Gone, it) >= 0))
                throw Ending.Incompatible($"unnamed fields in `{shape.Name}.{table.Columns[own].Name}` have changed places");
            if (theirs.IsSameAs(ours)) return;
            string difference = $"`{shape.Name}.{table.Columns[own].Name}` is {theirs}, not {ours}";
            var there = columns[at].There = Match(Crossing.Reading(shape.GoneFields).Inside(shape.Row.Members[at].Name), theirs, ours, difference);
            columns[at].Back = there.IsLossy ? null : Crossing.Sending().TryRecode(ours, theirs);
        }

        private static Recode Match(Crossing crossing, WireType from, WireType to, string difference)
        {
            try
            {
                return crossing.Recode(from, to);
            }
            catch (MismatchException error)
            {
                throw Ending.Incompatible($"{difference}: {error.Message}");
            }
        }

        /// <summary>For each of the row type's columns, the way from the shape's if their types differ.</summary>
        public Recode[] Recodes()
        {
            var recodes = new Recode[table.Columns.Length];
            foreach (var column in columns)
            {
                if (column.Own >= 0) recodes[column.Own] = column.There;
            }
            return recodes;
        }

        /// <summary>One-off queries need no key, so only the cache asks for this.</summary>
        public void CheckKey()
        {
            WireType KeyOf(WireType row, int[] key) => new WireType(TypeKind.Struct, "", Array.ConvertAll(key, at => row.Members[at]));
            string Names(WireType key) => string.Join(", ", key.Members.Select(column => column.Name));
            var (theirs, ours) = (KeyOf(shape.Row, shape.Key), KeyOf(table.Row.Type, table.Key));
            string difference = $"the key of `{shape.Name}` is ({Names(theirs)}), not ({Names(ours)})";
            bool HasMoved(int at) => columns[at].Own >= 0 && shape.Key.Contains(at) != table.Key.Contains(columns[at].Own);
            if (Enumerable.Range(0, columns.Length).Any(HasMoved) || shape.Key.Any() != table.Key.Any())
                throw Ending.Incompatible(difference);
            if (theirs.IsSameAs(ours)) return;
            var there = Match(Crossing.Reading(shape.GoneFields), theirs, ours, difference);
            var back = Match(Crossing.Sending(shape.GoneFields), ours, theirs, difference);
            if (there.IsLossy) lossyKey = (there, back);
        }

        /// <summary>Whether the key of the row that comes next would come back from the row type as it was.</summary>
        public bool HoldsKey(Reader reader)
        {
            if (lossyKey.There == null) return true;
            var ahead = scratch.Over(reader.Buffer, reader.Position, reader.Left);
            old.Clear();
            for (int at = 0; at < columns.Length; at++)
            {
                if (Array.IndexOf(shape.Key, at) >= 0) columns[at].Type.Copy(ahead, old);
                else columns[at].Type.Skip(ahead);
            }
            try
            {
                lossyKey.There.Apply(scratch.Over(old), converted.Clear());
                lossyKey.Back.Apply(scratch.Over(converted), spliced.Clear());
                return spliced.HasSameBytes(old);
            }
            catch (DecodeException)
            {
                return false;
            }
        }

        public TRow ReadRow(Reader reader)
        {
            TRow row = table.Detach(blank);
            for (int at = 0; at < columns.Length; at++) ReadColumn(at, reader, ref row);
            return row;
        }

        /// <summary>For the cache.</summary>
        public TRow ReadRow(Reader reader, ref Originals originals)
        {
            TRow row = table.Detach(blank);
            for (int at = 0; at < columns.Length; at++) ReadColumn(at, reader, ref row, ref originals);
            return row;
        }

        /// <summary>Returns a row that has only its key.</summary>
        public TRow ReadKey(Reader reader)
        {
            TRow row = table.Detach(blank);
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
            own.Write((columns[at].Back == null ? old : converted).Clear(), ref row);
            columns[at].Back?.Apply(scratch.Over(converted), old.Clear());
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
            bool isLossy = columns[at].There != null && columns[at].Back == null;
            if (own < 0 || !(table.Columns[own].IsMapped || isLossy)) return;
            // Where the types differ, this has the value in the row type's already.
            if (columns[at].There == null) converted.Clear().Raw(reader.Buffer, start, reader.Position - start);
            bool isExact = !isLossy && WritesBack(table.Columns[own], ref row, converted);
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
                column.Type.Skip(reader);
                return;
            }
            var (own, start) = (table.Columns[column.Own], reader.Position);
            try
            {
                column.There?.Apply(reader, converted.Clear());
                own.Read(column.There != null ? scratch.Over(converted) : reader, ref row);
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
