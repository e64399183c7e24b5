using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>
    /// The cache with the expected changes of pending calls on top. Nothing that is done to it changes the cache. It is worked
    /// out afresh each time, so it never has to be taken back, and it holds until the next update.
    /// </summary>
    public sealed class Predicted
    {
        private readonly Cache cache;
        private readonly Dictionary<TableDef, object> tables = new Dictionary<TableDef, object>();

        internal Predicted(Cache cache) => this.cache = cache;

        public PredictedTable<TRow, TKey> Table<TRow, TKey>(TableDef<TRow, TKey> def) where TRow : struct
        {
            if (!tables.TryGetValue(def, out object table)) tables.Add(def, table = new PredictedTable<TRow, TKey>(cache.Table(def)));
            return (PredictedTable<TRow, TKey>)table;
        }
    }

    public delegate void RowChange<TRow>(ref TRow row);

    public sealed class PredictedTable<TRow, TKey> where TRow : struct
    {
        private readonly Table<TRow, TKey> cached;
        /// <summary>Each predicted row's place in `rows`, or -1 if it is predicted to go.</summary>
        private readonly Dictionary<RowKey, int> places = new Dictionary<RowKey, int>();
        private readonly Buffer<TRow> rows = new Buffer<TRow>();

        internal PredictedTable(Table<TRow, TKey> cached) => this.cached = cached;

        /// <summary>In no particular order.</summary>
        public Items<TRow> Rows
        {
            get
            {
                if (places.Count == 0) return cached.Rows;
                var all = new Buffer<TRow>();
                foreach (var row in cached.Rows)
                {
                    if (!places.ContainsKey(cached.KeyOf(row))) all.Add(row);
                }
                foreach (int place in places.Values)
                {
                    if (place >= 0) all.Add(rows.Items[place]);
                }
                return new Items<TRow>(all.Items, all.Count);
            }
        }

        public bool TryGet(TKey key, out TRow row)
        {
            if (!places.TryGetValue(cached.Encode(key), out int place)) return cached.TryGet(key, out row);
            row = place < 0 ? default : rows.Items[place];
            return place >= 0;
        }

        public void Upsert(TRow row)
        {
            places[cached.KeyOf(row)] = rows.Count;
            rows.Add(row);
        }

        /// <summary>Does nothing if there is no such row. Replace a row's arrays and objects, since the cache shares them.</summary>
        public void Update(TKey key, RowChange<TRow> change)
        {
            if (!TryGet(key, out var row)) return;
            change(ref row);
            Delete(key);
            Upsert(row);
        }

        public void Delete(TKey key) => places[cached.Encode(key)] = -1;
    }
}
