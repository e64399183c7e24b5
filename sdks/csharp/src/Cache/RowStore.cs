using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>A table's rows by key. They lie side by side, so a loop over them is quick.</summary>
    internal sealed class RowStore<TRow> where TRow : struct
    {
        /// <summary>Null while no query selects from the table.</summary>
        public readonly TableDef<TRow> Def;
        public TRow[] Rows = new TRow[4];
        public RowKey[] Keys = new RowKey[4];
        private readonly Dictionary<RowKey, int> places = new Dictionary<RowKey, int>();

        public RowStore(TableDef<TRow> def) => Def = def;

        public int Count => places.Count;

        /// <summary>Returns -1 if there is no such row.</summary>
        public int Find(in RowKey key) => places.TryGetValue(key, out int place) ? place : -1;

        public void Put(in RowKey key, in TRow row)
        {
            int place = Find(key);
            if (place < 0) places.Add(key, place = Count);
            if (place == Rows.Length)
            {
                Array.Resize(ref Rows, 2 * place);
                Array.Resize(ref Keys, 2 * place);
            }
            (Rows[place], Keys[place]) = (row, key);
        }

        /// <summary>The last row moves to its place.</summary>
        public void Remove(in RowKey key)
        {
            int place = Find(key), last = Count - 1;
            if (place < 0) return;
            (Rows[place], Keys[place]) = (Rows[last], Keys[last]);
            places[Keys[place]] = place;
            places.Remove(key);
            (Rows[last], Keys[last]) = (default, default);
        }
    }
}
