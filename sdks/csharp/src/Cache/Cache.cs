using System;
using System.Collections;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The rows that a client's queries select, all at one committed offset.</summary>
    public sealed class Cache
    {
        /// <summary>It never changes, so the decoding thread may read it.</summary>
        private readonly Dictionary<string, TableDef> definitions;
        private readonly Dictionary<string, Table> tables;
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

        private Table Named(string name)
        {
            if (!tables.TryGetValue(name, out var table)) tables.Add(name, table = new Table<DynamicRow>(name));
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
            }
            staged.Clear();
        }
    }
}
