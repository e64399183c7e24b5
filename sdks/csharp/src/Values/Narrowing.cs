using System;
using System.Linq;

namespace Worldkeep
{
    /// <summary>What a value can lose by passing through another version of its type.</summary>
    internal static class Narrowing
    {
        /// <summary>
        /// Whether a value of `wider` may come back from `through` as another, without an error: a field is cut off, or a float is
        /// rounded.
        /// </summary>
        public static bool Loses(WireType through, WireType wider) =>
            Differs(through, wider, (one, other) => one.Kind == TypeKind.F32 && other.IsNumber);

        /// <summary>Whether `through` may lose something of a value of `wider`, or may be unable to hold it.</summary>
        /// <remarks>The world widens a former version's integers as far as that keeps their bytes.</remarks>
        public static bool Narrows(WireType through, WireType wider) => Differs(through, wider, (one, other) =>
            other.Kind == TypeKind.Option
            || one.IsNumber && other.IsNumber && !Numbers.Holds(one, other) && !Numbers.WidensInPlace(one, other));

        /// <summary>Whether `through` lacks a field, or `test` holds for a pair of parts of different kinds.</summary>
        private static bool Differs(WireType through, WireType wider, Func<WireType, WireType, bool> test)
        {
            if (through.IsEmpty) return !wider.IsEmpty;
            if (through.Kind == TypeKind.Option) return Differs(through.Inner, wider.Kind == TypeKind.Option ? wider.Inner : wider, test);
            if (wider.Kind == TypeKind.Option) return test(through, wider) || Differs(through, wider.Inner, test);
            if (through.Element != null && wider.Element != null) return Differs(through.Element, wider.Element, test);
            if (through.Kind != wider.Kind) return test(through, wider);
            return wider.Members.Any(field => field.Counterpart(wider.Members, through.Members) is var at && at >= 0
                ? Differs(through.Members[at].Type, field.Type, test)
                : wider.Kind == TypeKind.Struct);
        }
    }
}
