using System;

namespace Worldkeep
{
    /// <summary>Lets the world tell whether a module would get the arguments that the game gave.</summary>
    internal sealed class Fingerprinter
    {
        private readonly Recode sort;

        public Fingerprinter(WireType type) => sort = Crossing.Sending().TryRecode(type, SortedByName(type));

        /// <summary>FNV-1a of the arguments with their fields and variants in the order of their names. It is odd.</summary>
        public uint Of(byte[] arguments)
        {
            uint hash = 0x811c_9dc5;
            foreach (byte part in sort?.TryConvert(arguments) ?? arguments) hash = unchecked((hash ^ part) * 0x0100_0193);
            return hash | 1;
        }

        /// <summary>For arguments that go to a former version, given as the current one gets them. It is even, and at least 4.</summary>
        public uint OfChecked(byte[] arguments) => Math.Max(Of(arguments) - 1, 4);

        private static WireType SortedByName(WireType type)
        {
            if (type.Inner != null) return new WireType(type.Kind, SortedByName(type.Inner));
            if (type.Members.Length == 0) return type;
            var members = Array.ConvertAll(type.Members, it => new Member(it.Name, SortedByName(it.Type)));
            if (members[0].Name != "0") Array.Sort(members, (left, right) => string.CompareOrdinal(left.Name, right.Name));
            return new WireType(type.Kind, type.Name, members);
        }
    }
}
