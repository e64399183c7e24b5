using System.Linq;

namespace Worldkeep
{
    /// <summary>What a value can lose by passing through another version of its type.</summary>
    internal static class Narrowing
    {
        /// <summary>Whether this value of `through` may have been another in `wider`: a field was cut off, or a float was rounded.</summary>
        public static bool MayHaveLost(WireType through, WireType wider, byte[] value)
        {
            bool isMadeUp = through.IsEmpty && !wider.IsEmpty;
            var recode = Crossing.Watched(() => isMadeUp = true).TryRecode(through, wider);
            recode?.TryConvert(value);
            return recode == null || isMadeUp;
        }

        /// <summary>Whether `through` may lose something of a value of `wider`, or may be unable to hold it.</summary>
        public static bool Narrows(WireType through, WireType wider)
        {
            if (through.IsEmpty) return !wider.IsEmpty;
            if (through.Kind == TypeKind.Option) return Narrows(through.Inner, wider.Kind == TypeKind.Option ? wider.Inner : wider);
            if (wider.Kind == TypeKind.Option) return true;
            if (through.Element != null && wider.Element != null) return Narrows(through.Element, wider.Element);
            // The world widens a former version's integers as far as that keeps their bytes.
            if (through.Kind != wider.Kind)
                return through.IsNumber && wider.IsNumber && !Numbers.Holds(through, wider) && !Numbers.WidensInPlace(through, wider);
            return wider.Members.Any(field => field.Counterpart(wider.Members, through.Members) is var at && at >= 0
                ? Narrows(through.Members[at].Type, field.Type)
                : wider.Kind == TypeKind.Struct);
        }
    }
}
