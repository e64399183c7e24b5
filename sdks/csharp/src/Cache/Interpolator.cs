using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>Shows a table's rows a little in the past, so that they move smoothly between two updates.</summary>
    public sealed class Interpolator<TRow, TKey> : IDisposable where TRow : struct
    {
        private sealed class Version
        {
            /// <summary>When the row had got there.</summary>
            public long Micros;
            public TRow Row;
            public Version Earlier;
        }

        private readonly Client client;
        private readonly Table<TRow, TKey> table;
        private readonly long delay;
        /// <summary>Each row's newest <see cref="Version"/>. As objects, they need no dictionary compiled for each row type.</summary>
        private readonly Dictionary<RowKey, object> newest = new Dictionary<RowKey, object>();

        internal Interpolator(Client client, TableDef<TRow, TKey> def, TimeSpan delay)
        {
            if (delay < TimeSpan.Zero) throw new ArgumentException("the delay cannot be negative");
            (this.client, table, this.delay) = (client, client.Cache.Table(def), delay.Ticks / 10);
            client.Updated += Record;
        }

        /// <summary>Stops following the client.</summary>
        public void Dispose() => client.Updated -= Record;

        /// <summary>A number of a cached row as it was a delay ago. It stops at the newest version.</summary>
        public double At(in TRow row, Func<TRow, double> number) => At(row, number, client.ServerTime ?? new Timestamp(long.MaxValue));

        public double At(in TRow row, Func<TRow, double> number, Timestamp serverTime)
        {
            var (to, time) = (Newest(table.KeyOf(row)), serverTime.Micros - delay);
            if (to == null || to.Micros <= time) return number(row);
            while (to.Earlier?.Micros > time) to = to.Earlier;
            if (to.Earlier is not Version from) return number(to.Row);
            return number(from.Row) + (number(to.Row) - number(from.Row)) * (time - from.Micros) / (to.Micros - from.Micros);
        }

        private Version Newest(in RowKey key) => newest.TryGetValue(key, out object version) ? (Version)version : null;

        private void Record(Update update)
        {
            foreach (var change in table.Changes)
            {
                if (change.Kind == ChangeKind.Delete) newest.Remove(table.KeyOf(change.Old));
                else if (change.Kind == ChangeKind.Update) Record(change, update.Time.Micros);
            }
        }

        private void Record(in Change<TRow> change, long time)
        {
            var key = table.KeyOf(change.New);
            var last = Newest(key);
            // A row that has rested did not spend all that time on its way.
            if (last == null || last.Micros < time - delay) last = new Version { Micros = time - delay / 2, Row = change.Old, Earlier = last };
            var version = new Version { Micros = time, Row = change.New, Earlier = last.Micros >= time ? last.Earlier : last };
            newest[key] = version;
            while (version.Earlier != null && version.Micros >= time - 2 * delay) version = version.Earlier;
            version.Earlier = null;
        }
    }
}
