using System.Collections;
using System.Collections.Concurrent;

namespace Worldkeep
{
    /// <summary>
    /// Carries one table's row operations from the thread that decodes them to the game's, for one shape on one connection.
    /// </summary>
    internal abstract class TableFeed
    {
        public readonly Shape Shape;

        protected TableFeed(Shape shape) => Shape = shape;

        /// <summary>On the decoding thread: from now on, inserts go straight into rows that will replace the table's.</summary>
        public abstract void StartFilling();

        public abstract void StopFilling();

        /// <summary>On the decoding thread. Returns whether there is one more operation to stage.</summary>
        public abstract bool Decode(ItemKind kind, bool isSplice, Reader reader);

        /// <summary>On the game's thread.</summary>
        public abstract void Stage(Table table, int count);

        /// <summary>On the game's thread: stages the rows that it was filled with, a few with each step.</summary>
        public abstract IEnumerable StageFilled(Table table);
    }

    internal sealed class TableFeed<TRow> : TableFeed where TRow : struct
    {
        private struct Operation
        {
            public ItemKind Kind;
            public RowKey Key;
            /// <summary>For an update, only the `Changed` columns count.</summary>
            public TRow Row;
            public Originals Originals;
            public ColumnSet Changed;
            /// <summary>It needs the old row, which only the game's thread has.</summary>
            public byte[] Splice;
        }

        private readonly TableDef<TRow> def;
        private readonly RowReader<TRow> decoder, splicer;
        private readonly ConcurrentQueue<Operation> operations = new ConcurrentQueue<Operation>();
        private RowStore<TRow> filling, filled;

        public TableFeed(Shape shape, TableDef<TRow> def) : base(shape)
        {
            (this.def, decoder, splicer) = (def, new RowReader<TRow>(shape, def), new RowReader<TRow>(shape, def));
            decoder.CheckKey();
        }

        public override void StartFilling() => filling = new RowStore<TRow>(def, splicer.Recodes());

        public override void StopFilling()
        {
            if (filling != null) (filled, filling) = (filling, null);
        }

        public override bool Decode(ItemKind kind, bool isSplice, Reader reader)
        {
            var operation = new Operation { Kind = kind };
            if (kind == ItemKind.Insert && !decoder.HoldsKey(reader))
                throw Ending.Incompatible($"the bindings cannot hold the whole key of a row in `{Shape.Name}`");
            operation.Row = kind == ItemKind.Insert ? decoder.ReadRow(reader, ref operation.Originals)
                : kind == ItemKind.Event ? decoder.ReadRow(reader) : decoder.ReadKey(reader);
            if (kind != ItemKind.Event) operation.Key = decoder.KeyOf(ref operation.Row);
            if (filling != null && kind != ItemKind.Event)
            {
                int count = filling.Count;
                filling.Put(operation.Key, operation.Row, operation.Originals);
                if (kind != ItemKind.Insert) throw Ending.Broken($"the first rows of `{Shape.Name}` are not all new");
                if (filling.Count == count) throw def.RepeatedKey();
                return false;
            }
            if (isSplice)
            {
                int start = reader.Position;
                if (!decoder.ReadSplice(reader, ref operation.Row, ref operation.Originals, applies: false)) return false;
                int length = reader.Position - start;
                reader.Position = start;
                operation.Splice = reader.Raw(length);
            }
            else if (kind == ItemKind.Update)
            {
                operation.Changed = decoder.ReadPatch(reader, ref operation.Row, ref operation.Originals);
                if (operation.Changed.IsEmpty) return false;
            }
            operations.Enqueue(operation);
            return true;
        }

        public override void Stage(Table untyped, int count)
        {
            var table = (Table<TRow>)untyped;
            while (count-- > 0 && operations.TryDequeue(out var operation))
            {
                if (operation.Kind == ItemKind.Event) table.StageEvent(operation.Row);
                else if (operation.Kind == ItemKind.Insert) table.StageInsert(def, operation.Key, operation.Row, operation.Originals);
                else StageChange(table, ref operation);
            }
        }

        private void StageChange(Table<TRow> table, ref Operation operation)
        {
            TRow row = table.Cached(operation.Key, out int place, out var originals);
            if (operation.Kind == ItemKind.Delete)
            {
                table.Stage(ChangeKind.Delete, operation.Key, place, default, default);
                return;
            }
            row = def.Detach(row);
            if (operation.Splice != null) splicer.ReadSplice(new Reader(operation.Splice), ref row, ref originals, applies: true);
            for (int at = 0; at < def.Columns.Length; at++)
            {
                if (!operation.Changed.Has(at)) continue;
                def.Columns[at].Copy(ref operation.Row, ref row);
                originals = originals.With(at, operation.Originals[at]);
            }
            table.Stage(ChangeKind.Update, operation.Key, place, row, originals);
        }

        public override IEnumerable StageFilled(Table table)
        {
            var rows = filled;
            filled = null;
            return ((Table<TRow>)table).StageHeir(rows);
        }
    }
}
