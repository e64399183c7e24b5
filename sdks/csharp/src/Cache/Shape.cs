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
        /// <summary>Those that count inside a column too.</summary>
        public readonly string[] GoneFields;
        /// <summary>A list's.</summary>
        public readonly SortColumn[] Order;
        private readonly string source;
        /// <summary>Of its kind, columns and key.</summary>
        private readonly byte[] encoding;

        internal sealed class SortColumn
        {
            public int Column;
            public bool Descends;
        }

        public Shape(Reader reader)
        {
            Id = (int)reader.Varint(ushort.MaxValue);
            var named = new Named(reader);
            (Name, Gone, source) = (named.Name, named.Gone, named.Attribute(3)?.String());
            int unselected = named.Attribute(4)?.Int() ?? 0;
            GoneFields = Gone.Skip(unselected).ToArray();
            int start = reader.Position;
            HoldsEvents = reader.Variant(2) == 1;
            Row = WireType.ReadFields(reader);
            Key = reader.List(r => r.Variant(Row.Fields.Count));
            Order = named.Attribute(2)?.List(r => new SortColumn { Column = r.Variant(Row.Fields.Count), Descends = r.Bool() })
                ?? new SortColumn[0];
            encoding = new Reader().Over(reader.Buffer, start, reader.Position - start).Raw(reader.Position - start);
        }

        public bool IsUnselected(string column) => Gone.Take(Gone.Length - GoneFields.Length).Contains(column);

        public static Shape[] ReadAll(Reader reader) => reader.List(r => new Shape(r));

        /// <summary>A publish that adds or drops a column which was not chosen changes <see cref="Gone"/>, and no row.</summary>
        public bool IsSameAs(Shape other)
        {
            if (other == null || Id != other.Id || Name != other.Name || source != other.source) return false;
            if (Order.Length != other.Order.Length) return false;
            for (int at = 0; at < Order.Length; at++)
            {
                if (Order[at].Column != other.Order[at].Column || Order[at].Descends != other.Order[at].Descends) return false;
            }
            if (!Gone.Where(Crossing.IsFormerOrder).SequenceEqual(other.Gone.Where(Crossing.IsFormerOrder))) return false;
            return encoding.SequenceEqual(other.encoding);
        }
    }
}
