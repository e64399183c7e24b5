using System.Linq;

namespace Worldkeep
{
    /// <summary>How a table's rows are encoded for this client: the columns that its queries chose.</summary>
    internal sealed class Shape
    {
        public readonly int Id;
        public readonly string Name;
        public readonly bool HoldsEvents;
        public readonly WireType Row;
        public readonly int[] Key;
        /// <summary>The columns and fields that were dropped or not chosen, so that no default may stand for them.</summary>
        public readonly string[] Gone;
        /// <summary>A list's.</summary>
        public readonly SortColumn[] Order;
        private readonly byte[] encoding;

        internal sealed class SortColumn
        {
            public int Column;
            public bool Descends;
        }

        public Shape(Reader reader)
        {
            int start = reader.Position;
            Id = (int)reader.Varint(ushort.MaxValue);
            var named = new Named(reader);
            (Name, Gone) = (named.Name, named.Gone);
            HoldsEvents = reader.Variant(2) == 1;
            Row = WireType.ReadFields(reader);
            Key = reader.List(r => r.Variant(Row.Fields.Count));
            Order = named.Attribute(2)?.List(r => new SortColumn { Column = r.Variant(Row.Fields.Count), Descends = r.Bool() })
                ?? new SortColumn[0];
            encoding = new Reader().Over(reader.Buffer, start, reader.Position - start).Raw(reader.Position - start);
        }

        public static Shape[] ReadAll(Reader reader) => reader.List(r => new Shape(r));

        public bool IsSameAs(Shape other) => other != null && encoding.SequenceEqual(other.encoding);
    }
}
