using System;

namespace Worldkeep
{
    /// <summary>The name of something in a schema, with the attributes that may precede it.</summary>
    internal sealed class Named
    {
        public readonly string Name;
        private readonly (uint Tag, byte[] Bytes)[] attributes = Array.Empty<(uint, byte[])>();

        public Named(Reader reader)
        {
            Name = reader.String();
            if (Name == "#") (attributes, Name) = (reader.List(it => (it.U32(), it.Bytes())), reader.String());
        }

        /// <summary>For a table or a call: the names that no default may stand for.</summary>
        public string[] Gone => Attribute(1)?.List(it => it.String()) ?? Array.Empty<string>();

        public Reader Attribute(uint tag) => Array.Find(attributes, it => it.Tag == tag).Bytes is byte[] bytes ? new Reader(bytes) : null;

        /// <summary>The value of an attribute that is an option.</summary>
        public Reader Optional(uint tag) => Attribute(tag) is Reader reader && reader.Bool() ? reader : null;
    }

    /// <summary>A field or a variant, with what lets it meet other versions of its type.</summary>
    internal sealed class Member
    {
        private const uint NumberTag = 1, DefaultTag = 2, WasTag = 3;

        public readonly string Name, Was;
        public readonly WireType Type;
        private readonly byte[] encodedDefault;

        /// <summary>A variant's number, unless it follows the one before. Only the world's types have it.</summary>
        private (long High, ulong Low)? number;

        public Member(string name, WireType type, byte[] encodedDefault = null, string was = null) =>
            (Name, Type, this.encodedDefault, Was) = (name, type, encodedDefault, was);

        /// <summary>Its encoded value wherever another version lacks it, or null.</summary>
        public byte[] StandIn => encodedDefault ?? (Type.Kind == TypeKind.Option ? new byte[1] : null);

        public static Member Read(Reader reader, int depth)
        {
            var named = new Named(reader);
            return new Member(named.Name, WireType.Read(reader, depth), named.Optional(DefaultTag)?.Bytes(),
                named.Optional(WasTag)?.String())
            {
                number = named.Optional(NumberTag) is Reader given ? ReadNumber(given) : default((long, ulong)?),
            };
        }

        public static (long High, ulong Low) NumberOf(Member[] variants, int position)
        {
            (long High, ulong Low) last = (-1, ulong.MaxValue);
            for (int at = 0; at <= position; at++)
                last = variants[at].number ?? (last.Low == ulong.MaxValue ? (last.High + 1, 0UL) : (last.High, last.Low + 1));
            return last;
        }

        private static (long, ulong) ReadNumber(Reader reader)
        {
            var halves = new ulong[2];
            for (int at = 0; at < 16; at++) halves[at / 8] |= (ulong)reader.Byte() << 8 * (at % 8);
            return ((long)halves[1], halves[0]);
        }

        private static byte[] Encode((long High, ulong Low) number)
        {
            var writer = new Writer().Bool(true);
            for (int at = 0; at < 16; at++) writer.Byte((byte)((at < 8 ? number.Low : (ulong)number.High) >> 8 * (at % 8)));
            return writer.ToArray();
        }

        public void Write(Writer writer)
        {
            int attributes = (number == null ? 0 : 1) + (encodedDefault == null ? 0 : 1) + (Was == null ? 0 : 1);
            if (attributes > 0) writer.String("#").Count(attributes);
            if (number != null) writer.Varint(NumberTag).Bytes(Encode(number.Value));
            if (encodedDefault != null) writer.Varint(DefaultTag).Bytes(new Writer().Bool(true).Bytes(encodedDefault).ToArray());
            if (Was != null) writer.Varint(WasTag).Bytes(new Writer().Bool(true).String(Was).ToArray());
            Type.Write(writer.String(Name));
        }

        public static int Find(Member[] members, string name) => Array.FindIndex(members, it => it.Name == name);

        /// <summary>Where it is among `others`, or -1. It is one of `own`.</summary>
        public int Counterpart(Member[] own, Member[] others) => Find(others, Name) is int at and >= 0
            ? at
            : Array.FindIndex(others, other => (Was == other.Name || other.Was == Name) && Find(own, other.Name) < 0);

        public bool IsAmong(string[] names) => Array.Exists(names, name => name == Name || name == Was);
    }
}
