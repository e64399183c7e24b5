using System;
using System.Collections;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The rows that a client's queries select, all at one committed offset.</summary>
    public sealed class Cache
    {
        private const string ListPrefix = "list ";

        /// <summary>It never changes, so the decoding thread may read it.</summary>
        private readonly Dictionary<string, TableDef> definitions;
        private readonly Dictionary<string, Table> tables;
        /// <summary>Those of them that are lists, by query, so that a game can ask each frame without garbage.</summary>
        private readonly Dictionary<uint, Table<DynamicRow>> lists = new Dictionary<uint, Table<DynamicRow>>();
        private readonly List<Table> staged = new List<Table>();

        internal Cache(IEnumerable<TableDef> definitions)
        {
            this.definitions = definitions.ToDictionary(def => def.Name);
            tables = this.definitions.Values.ToDictionary(def => def.Name, def => def.NewTable());
        }

        /// <summary>The commit that the rows are exact for. It is 0 before the first snapshot.</summary>
        public ulong Offset { get; internal set; }

        /// <summary>The tables that the queries select from, and those that the current update has emptied.</summary>
        public IEnumerable<string> TableNames =>
            tables.Values.Where(table => table.Shape != null || table.IsStaged).Select(table => table.Name).ToArray();

        /// <summary>It is the same object for as long as the client lives.</summary>
        public Table<TRow, TKey> Table<TRow, TKey>(TableDef<TRow, TKey> def) where TRow : struct =>
            definitions.TryGetValue(def.Name, out var known) && known == def
                ? (Table<TRow, TKey>)tables[def.Name]
                : throw new ArgumentException($"give this definition of `{def.Name}` to the client, in ClientOptions.Tables");

        /// <summary>A table that the client has no row type for.</summary>
        public Table<DynamicRow> Dynamic(string name) =>
            Named(name) as Table<DynamicRow>
                ?? throw new ArgumentException($"`{name}` has a row type, so ask for it by its definition");

        /// <summary>
        /// The rows of a <see cref="Query.List"/>, in its order. It is the same object until they change, and is empty unless the query is
        /// being served. The row type may have only columns that the query selects.
        /// </summary>
        public IReadOnlyList<TRow> List<TRow>(uint query, TableDef<TRow> def) where TRow : struct =>
            Sorted(query)?.As(def) ?? Array.Empty<TRow>();

        public IReadOnlyList<DynamicRow> List(uint query) => Sorted(query)?.Rows ?? Array.Empty<DynamicRow>();

        /// <summary>During <see cref="Client.Updated"/>: the changes to one list.</summary>
        public Items<Change<DynamicRow>> ListChanges(uint query) => ListTable(query) is { } table ? table.Changes : default;

        /// <summary>The value of a list that is a `COUNT(*)`, if it is being served.</summary>
        public ulong? Count(uint query) =>
            ListTable(query) is { } table && table.Shape?.Key.Length == 0 && table.Rows.Count == 1 ? (ulong)table.Rows[0].Values[0] : null;

        private Table<DynamicRow> ListTable(uint query) => lists.TryGetValue(query, out var table) ? table : null;

        private SortedRows Sorted(uint query) =>
            ListTable(query) is { Shape: not null } table ? table.Sorted ??= new SortedRows(table.Shape, table.Rows) : null;

        private static bool IsList(string name, out uint query)
        {
            query = 0;
            return name.StartsWith(ListPrefix, StringComparison.Ordinal) && uint.TryParse(name.Substring(ListPrefix.Length), out query);
        }

        private Table Named(string name)
        {
            if (tables.TryGetValue(name, out var table)) return table;
            tables.Add(name, table = new Table<DynamicRow>(name));
            if (IsList(name, out uint query)) lists[query] = (Table<DynamicRow>)table;
            return table;
        }

        /// <summary>On the decoding thread.</summary>
        internal TableFeed NewFeed(Shape shape) =>
            (definitions.TryGetValue(shape.Name, out var def) ? def : TableDef<DynamicRow>.Dynamic(shape)).NewFeed(shape);

        /// <summary>Whether these are the shapes in force, so that a resumed session can go on with the rows.</summary>
        internal bool HasShapes(Shape[] shapes) =>
            shapes.Length == tables.Values.Count(table => table.Shape != null)
                && shapes.All(shape => shape.IsSameAs(Named(shape.Name).Shape));

        internal Table Staged(string name)
        {
            var table = Named(name);
            if (!table.IsStaged) staged.Add(table);
            table.IsStaged = true;
            return table;
        }

        /// <summary>Stages the tables that a block fills afresh or leaves out, a few rows with each step.</summary>
        internal IEnumerable StageBlock(Block block)
        {
            foreach (var feed in block.Filled)
            {
                foreach (object step in feed.StageFilled(Staged(feed.Shape.Name))) yield return step;
            }
            foreach (var table in tables.Values.Where(table => table.Shape != null && block.ShapeOf(table.Name) == null).ToArray())
            {
                foreach (object step in Staged(table.Name).StageDrop()) yield return step;
            }
        }

        /// <summary>The tables keep their shapes.</summary>
        internal void RemoveAllRows()
        {
            foreach (var table in tables.Values.Where(table => table.Shape != null))
            {
                foreach (object _ in Staged(table.Name).StageDrop()) { }
            }
            Commit(0);
        }

        internal void Commit(ulong offset, Block block = null)
        {
            Offset = offset;
            foreach (var table in staged)
            {
                table.Commit();
                if (block != null) table.Shape = block.ShapeOf(table.Name);
            }
        }

        /// <summary>Ends an update, whether or not it was committed.</summary>
        internal void Reset()
        {
            foreach (var table in staged)
            {
                table.Reset();
                table.IsStaged = false;
                if (table.Shape == null && IsList(table.Name, out uint query) && lists.Remove(query)) tables.Remove(table.Name);
            }
            staged.Clear();
        }
    }
}
