using System;
using System.Linq;

namespace Worldkeep
{
    /// <summary>A table's name and row type. `worldkeep generate csharp` writes one for each table.</summary>
    public abstract class TableDef
    {
        private protected TableDef(string name) => Name = name;

        public string Name { get; }

        internal abstract Table NewTable();

        internal abstract TableFeed NewFeed(Shape shape);
    }

    public class TableDef<TRow> : TableDef where TRow : struct
    {
        internal readonly Field<TRow>[] Columns;
        /// <summary>Positions in `Columns`.</summary>
        internal readonly int[] Key;
        /// <summary>Rows are filed under what their key writes, and a map of the game's may write the same for two.</summary>
        internal readonly bool IsKeyMapped;
        /// <summary>Makes a row that shares no place with the given one, if a plain copy would.</summary>
        private readonly Func<TRow, TRow> detach;

        internal TableDef(string name, Field<TRow>[] columns, int[] key, Func<TRow, TRow> detach = null) : base(name)
        {
            (Columns, Key, this.detach) = (columns, key, detach);
            foreach (int at in key) IsKeyMapped |= at >= 0 && columns[at].IsMapped;
            Row = Codec.Record(name, () => Detach(default), columns);
        }

        public Codec<TRow> Row { get; }

        internal TRow Detach(TRow row) => detach == null ? row : detach(row);

        /// <summary>If the game's map is at fault, another connection would not help.</summary>
        internal ConnectionException RepeatedKey() => IsKeyMapped
            ? Ending.Incompatible($"two rows of `{Name}` have one key, since its `Codec.Map` does not write back what it read")
            : Ending.Broken($"an insert of a row that is cached, in `{Name}`");

        internal override Table NewTable() => new Table<TRow>(Name);

        internal override TableFeed NewFeed(Shape shape) => new TableFeed<TRow>(shape, this);

        internal static TableDef<DynamicRow> Dynamic(Shape shape) => new TableDef<DynamicRow>(
            shape.Name,
            DynamicRow.FieldsOf(shape.Row),
            shape.Key,
            row => row.Values == null ? DynamicRow.Empty(shape.Row) : new DynamicRow(row.Type, (object[])row.Values.Clone()));
    }

    /// <typeparam name="TKey">The key column's type, a tuple for several, or <see cref="Unit"/> for events.</typeparam>
    public sealed class TableDef<TRow, TKey> : TableDef<TRow> where TRow : struct
    {
        internal readonly Codec<TKey> KeyCodec;

        /// <param name="key">The names of the key's columns, in the table's order.</param>
        /// <param name="columns">Those that the row type has, in any order. They are matched to the table's by name.</param>
        public TableDef(string name, Codec<TKey> keyCodec, string[] key, params Field<TRow>[] columns)
            : base(name, columns, key.Select(column => Array.FindIndex(columns, field => field.Name == column)).ToArray())
        {
            if (Key.Contains(-1)) throw new ArgumentException($"the row type of `{name}` lacks a column of its key");
            KeyCodec = keyCodec;
        }

        internal override Table NewTable() => new Table<TRow, TKey>(this);
    }
}
