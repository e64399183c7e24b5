using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>
    /// The bytes from which a row's columns were read, for those that a <see cref="Codec{T}.Map"/> would write otherwise, or
    /// whose type lacks fields. A splice edits these, and a snapshot is compared with them.
    /// Most rows have none, and then it takes no memory.
    /// </summary>
    internal readonly struct Originals
    {
        private readonly byte[][] columns;

        private Originals(byte[][] columns) => this.columns = columns;

        public bool IsEmpty => columns == null;

        public byte[] this[int column] => column < columns?.Length ? columns[column] : null;

        public Originals With(int column, byte[] bytes)
        {
            if (this[column] == bytes) return this;
            var copy = new byte[Math.Max(column + 1, columns?.Length ?? 0)][];
            columns?.CopyTo(copy, 0);
            copy[column] = bytes;
            return new Originals(copy);
        }
    }

    /// <summary>A table's rows by key. They lie side by side, so a loop over them is quick.</summary>
    internal sealed class RowStore<TRow> where TRow : struct
    {
        /// <summary>Null while no query selects from the table.</summary>
        public readonly TableDef<TRow> Def;
        public TRow[] Rows = new TRow[4];
        public RowKey[] Keys = new RowKey[4];
        public Originals[] Originals = new Originals[4];
        private readonly Dictionary<RowKey, int> places = new Dictionary<RowKey, int>();
        /// <summary>For each of the row type's columns: the way from its originals, if they have another type.</summary>
        private readonly Recode[] recodes;

        public RowStore() { }

        public RowStore(TableDef<TRow> def, Recode[] recodes) => (Def, this.recodes) = (def, recodes);

        public int Count => places.Count;

        /// <summary>Returns -1 if there is no such row.</summary>
        public int Find(in RowKey key) => places.TryGetValue(key, out int place) ? place : -1;

        /// <summary>The values that a row was read from, in the row type's encoding, whatever the game's maps would write.</summary>
        public void WriteSource(Writer writer, int place)
        {
            if (Originals[place].IsEmpty) Def.Row.Write(writer, Rows[place]);
            else for (int at = 0; at < Def.Columns.Length; at++)
            {
                if (Originals[place][at] is not byte[] original) Def.Columns[at].Write(writer, ref Rows[place]);
                else if (recodes[at] == null) writer.Raw(original);
                else recodes[at].Apply(new Reader(original), writer);
            }
        }

        public void Put(in RowKey key, in TRow row, Originals originals)
        {
            int place = Find(key);
            if (place < 0) places.Add(key, place = Count);
            if (place == Rows.Length)
            {
                Array.Resize(ref Rows, 2 * place);
                Array.Resize(ref Keys, 2 * place);
                Array.Resize(ref Originals, 2 * place);
            }
            (Rows[place], Keys[place], Originals[place]) = (row, key, originals);
        }

        /// <summary>The last row moves to its place.</summary>
        public void Remove(in RowKey key)
        {
            int place = Find(key), last = Count - 1;
            if (place < 0) return;
            (Rows[place], Keys[place], Originals[place]) = (Rows[last], Keys[last], Originals[last]);
            places[Keys[place]] = place;
            places.Remove(key);
            (Rows[last], Keys[last], Originals[last]) = (default, default, default);
        }
    }
}
