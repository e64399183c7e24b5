using System;
using System.Collections;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>Entering and leaving the client's queries count as an insert and a delete.</summary>
    public enum ChangeKind { Insert, Update, Delete }

    public readonly struct Change<TRow>
    {
        public readonly ChangeKind Kind;
        /// <summary>The default value for an insert.</summary>
        public readonly TRow Old;
        /// <summary>The default value for a delete.</summary>
        public readonly TRow New;

        internal Change(ChangeKind kind, in TRow old, in TRow row) => (Kind, Old, New) = (kind, old, row);
    }

    /// <summary>A view of the client's own memory, which a loop reads without garbage. It holds until the next update.</summary>
    public readonly struct Items<T> : IReadOnlyList<T>
    {
        private readonly T[] items;

        internal Items(T[] items, int count) => (this.items, Count) = (items, count);

        public int Count { get; }

        public T this[int at] => at < Count ? items[at] : throw new ArgumentOutOfRangeException(nameof(at));

        public Enumerator GetEnumerator() => new Enumerator(this);

        IEnumerator<T> IEnumerable<T>.GetEnumerator() => (items ?? Array.Empty<T>()).Take(Count).GetEnumerator();

        IEnumerator IEnumerable.GetEnumerator() => ((IEnumerable<T>)this).GetEnumerator();

        public struct Enumerator
        {
            private readonly Items<T> all;
            private int at;

            internal Enumerator(Items<T> all) => (this.all, at) = (all, -1);

            public ref readonly T Current => ref all.items[at];

            public bool MoveNext() => ++at < all.Count;
        }
    }

    /// <summary>A list that is used again and again.</summary>
    internal sealed class Buffer<T>
    {
        /// <summary>A snapshot's worth of memory is given back.</summary>
        private const int KeptMax = 1 << 16;

        public T[] Items = new T[4];
        public int Count;

        public void Add(in T item)
        {
            if (Count == Items.Length) Array.Resize(ref Items, 2 * Count);
            Items[Count++] = item;
        }

        public void Clear()
        {
            if (Items.Length > KeptMax) Items = new T[4];
            else if (Count > 0) Array.Clear(Items, 0, Count);
            Count = 0;
        }
    }

    /// <summary>The cached rows of one table. It is empty while no query selects from it.</summary>
    public abstract class Table
    {
        /// <summary>Null while no query selects from it.</summary>
        internal Shape Shape;
        /// <summary>Whether it is in the cache's list of tables that the coming update touches.</summary>
        internal bool IsStaged;
        /// <summary>Set if it is a list that has been read since it last changed.</summary>
        internal SortedRows Sorted;

        private protected Table(string name) => Name = name;

        public string Name { get; }

        /// <summary>Stages the loss of all rows, a few with each step.</summary>
        internal abstract IEnumerable StageDrop();

        internal abstract void Commit();

        /// <summary>Forgets what is staged, or was committed last.</summary>
        internal abstract void Reset();
    }

    /// <remarks>
    /// An update is first staged, which changes nothing that the game can see. So it may take several frames, and needs no
    /// undoing if the connection ends. That works because an update has at most one change for each row.
    /// </remarks>
    public class Table<TRow> : Table where TRow : struct
    {
        private const int RowsPerStep = 128;

        private protected RowStore<TRow> store = new RowStore<TRow>();
        private RowStore<TRow> heir;
        private bool isCommitted;
        private readonly Buffer<Change<TRow>> changes = new Buffer<Change<TRow>>();
        /// <summary>For each change, unless there is an heir: its row's key, its place before the update, and its originals.</summary>
        private readonly Buffer<(RowKey Key, int Place, Originals Originals)> targets = new Buffer<(RowKey, int, Originals)>();
        private readonly Buffer<TRow> events = new Buffer<TRow>();
        /// <summary>The mapped keys of staged inserts. A set would be one more generic type to compile ahead of time.</summary>
        private readonly Dictionary<RowKey, int> inserted = new Dictionary<RowKey, int>();

        internal Table(string name) : base(name) { }

        /// <summary>In no particular order. Do not change the arrays or objects in a row, which the cache shares.</summary>
        public Items<TRow> Rows => new Items<TRow>(store.Rows, store.Count);

        /// <summary>During <see cref="Client.Updated"/>: the net changes, at most one for each row.</summary>
        public Items<Change<TRow>> Changes => new Items<Change<TRow>>(changes.Items, isCommitted ? changes.Count : 0);

        /// <summary>During <see cref="Client.Updated"/>: an event table's rows, in the order that they were emitted.</summary>
        public Items<TRow> Events => new Items<TRow>(events.Items, isCommitted ? events.Count : 0);

        internal void StageEvent(in TRow row) => events.Add(row);

        internal void StageInsert(TableDef<TRow> def, in RowKey key, in TRow row, Originals originals)
        {
            if (store.Find(key) >= 0 || def.IsKeyMapped && inserted.ContainsKey(key)) throw def.RepeatedKey();
            if (def.IsKeyMapped) inserted.Add(key, 0);
            Stage(ChangeKind.Insert, key, -1, row, originals);
        }

        internal ref TRow Cached(in RowKey key, out int place, out Originals originals)
        {
            place = store.Find(key);
            if (place < 0) throw Ending.Broken($"a change to a row that is not cached, in `{Name}`");
            originals = store.Originals[place];
            return ref store.Rows[place];
        }

        internal void Stage(ChangeKind kind, in RowKey key, int place, in TRow row, Originals originals)
        {
            changes.Add(new Change<TRow>(kind, place < 0 ? default : store.Rows[place], row));
            targets.Add((key, place, originals));
        }

        internal override IEnumerable StageDrop() => StageHeir(new RowStore<TRow>());

        /// <summary>Stages the difference to rows that are to replace all of these, a few with each step.</summary>
        internal IEnumerable StageHeir(RowStore<TRow> next)
        {
            heir = next;
            var (ours, theirs) = (store.Def, next.Def);
            // Rows without bindings take their type from the shape, and under another one the same bytes mean another value.
            var toOurKey = ours == null || theirs == null ? null : Crossing.Sending().TryRecode(KeyType(theirs), KeyType(ours));
            bool hasSameKey = toOurKey?.IsLossy == false && ours.Key.Length == theirs.Key.Length;
            bool hasSameColumns = hasSameKey && ours.Row.Type.IsSameAs(theirs.Row.Type);
            var isKept = new bool[store.Count];
            var (left, right) = (new Writer(), new Writer());
            for (int at = 0; at < next.Count; at++)
            {
                if (at % RowsPerStep == 0) yield return null;
                int place = !hasSameKey ? -1 : hasSameColumns ? store.Find(next.Keys[at]) : Find(next, at, toOurKey);
                if (place >= 0) isKept[place] = true;
                if (place >= 0 && hasSameColumns)
                {
                    store.WriteSource(left.Clear(), place);
                    next.WriteSource(right.Clear(), at);
                    if (left.HasSameBytes(right)) continue;
                }
                changes.Add(place < 0
                    ? new Change<TRow>(ChangeKind.Insert, default, next.Rows[at])
                    : new Change<TRow>(ChangeKind.Update, store.Rows[place], next.Rows[at]));
            }
            for (int at = 0; at < store.Count; at++)
            {
                if (at % RowsPerStep == 0) yield return null;
                if (!isKept[at]) changes.Add(new Change<TRow>(ChangeKind.Delete, store.Rows[at], default));
            }
        }

        /// <summary>The place here of a row of another shape, or -1.</summary>
        private int Find(RowStore<TRow> other, int place, Recode toOurKey)
        {
            var key = new Writer();
            foreach (int at in other.Def.Key) other.Def.Columns[at].Write(key, ref other.Rows[place]);
            try
            {
                return store.Find(new RowKey(new Reader(toOurKey.Convert(key.ToArray()))));
            }
            catch (DecodeException)
            {
                // The key is too wide for any row here.
                return -1;
            }
        }

        private static WireType KeyType(TableDef<TRow> def) =>
            new WireType(TypeKind.Struct, "", def.Key.Select(at => def.Row.Type.Fields[at]));

        internal override void Commit()
        {
            (store, isCommitted, Sorted) = (heir ?? store, true, null);
            // Updates come first, since a delete moves another row.
            for (int at = 0; at < targets.Count; at++)
            {
                if (changes.Items[at].Kind != ChangeKind.Update) continue;
                store.Rows[targets.Items[at].Place] = changes.Items[at].New;
                store.Originals[targets.Items[at].Place] = targets.Items[at].Originals;
            }
            for (int at = 0; at < targets.Count; at++)
            {
                ref var target = ref targets.Items[at];
                if (changes.Items[at].Kind == ChangeKind.Insert) store.Put(target.Key, changes.Items[at].New, target.Originals);
                else if (changes.Items[at].Kind == ChangeKind.Delete) store.Remove(target.Key);
            }
        }

        internal override void Reset()
        {
            (heir, isCommitted) = (null, false);
            changes.Clear();
            targets.Clear();
            events.Clear();
            inserted.Clear();
        }
    }

    public sealed class Table<TRow, TKey> : Table<TRow> where TRow : struct
    {
        private readonly TableDef<TRow, TKey> def;
        private readonly Writer writer = new Writer();
        private readonly Reader reader = new Reader();

        internal Table(TableDef<TRow, TKey> def) : base(def.Name) => this.def = def;

        public bool TryGet(TKey key, out TRow row)
        {
            int place = store.Find(Encode(key));
            row = place < 0 ? default : store.Rows[place];
            return place >= 0;
        }

        internal RowKey Encode(TKey key)
        {
            def.KeyCodec.Write(writer.Clear(), key);
            return new RowKey(reader.Over(writer));
        }

        internal RowKey KeyOf(TRow row)
        {
            writer.Clear();
            foreach (int at in def.Key) def.Columns[at].Write(writer, ref row);
            return new RowKey(reader.Over(writer));
        }
    }
}
