using System;

namespace Worldkeep
{
    /// <summary>Converts between two types of number. Only an `f64` that becomes an `f32` is rounded.</summary>
    internal static class Numbers
    {
        private const double TwoTo64 = 18446744073709551616.0;

        public static Recode Recode(WireType from, WireType to) => new Recode(
            (reader, writer) =>
            {
                if (from.IsFloat) WriteFloat(from.Kind == TypeKind.F32 ? Codec.F32.Read(reader) : Codec.F64.Read(reader), to, writer);
                else if (from.ReadInteger(reader) is var value && !from.IsSigned) WriteWhole(false, value, to, writer);
                else WriteWhole((value & 1) != 0, (value >> 1) + (value & 1), to, writer);
            },
            isCopy: WidensInPlace(from, to),
            isLossy: from.IsFloat && to.Kind != TypeKind.F64);

        /// <summary>An 8-bit integer is one plain byte, and the wider ones are varints.</summary>
        public static bool WidensInPlace(WireType from, WireType to) =>
            !to.IsFloat && !from.IsOneByte && from.Kind < to.Kind && from.IsSigned == to.IsSigned;

        /// <summary>Whether every number of the second type is exactly one of the first.</summary>
        public static bool Holds(WireType holder, WireType held) =>
            (holder.IsFloat || !held.IsFloat && (holder.IsSigned || !held.IsSigned)) && Digits(holder) >= Digits(held);

        private static int Digits(WireType number) => number.Kind switch
        {
            TypeKind.F32 => 24,
            TypeKind.F64 => 53,
            _ => number.IsSigned ? (8 << (number.Kind - TypeKind.I8)) - 1 : 8 << (number.Kind - TypeKind.U8),
        };

        private static void WriteFloat(double value, WireType to, Writer writer)
        {
            if (to.Kind == TypeKind.F64) Codec.F64.Write(writer, value);
            else if (to.IsFloat && float.IsInfinity((float)value) == double.IsInfinity(value)) Codec.F32.Write(writer, (float)value);
            else if (Math.Floor(value) == value && Math.Abs(value) < TwoTo64) WriteWhole(value < 0, (ulong)Math.Abs(value), to, writer);
            else throw DoesNotFit(value, to);
        }

        private static void WriteWhole(bool isNegative, ulong size, WireType to, Writer writer)
        {
            double value = isNegative ? -(double)size : size;
            ulong sign = isNegative ? 1UL : 0, digits = size == 0 ? 0 : size / (size & (~size + 1));
            if (to.IsFloat ? digits >> (to.Kind == TypeKind.F32 ? 24 : 53) != 0 : to.IsSigned ? size - sign > long.MaxValue : isNegative)
                throw DoesNotFit(value, to);
            if (to.IsFloat) WriteFloat(value, to, writer);
            else to.WriteInteger(writer, to.IsSigned ? (size - sign) << 1 | sign : size);
        }

        private static DecodeException DoesNotFit(double value, WireType to) => new DecodeException($"{value} does not fit {to}");
    }
}
