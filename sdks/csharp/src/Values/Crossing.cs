using System;
using System.Linq;

namespace Worldkeep
{
    /// <summary>Turns a value of one version of a type into another's, for one thread.</summary>
    internal sealed class Recode
    {
        /// <summary>Throws a <see cref="DecodeException"/> if the second type has no such value.</summary>
        public readonly Action<Reader, Writer> Apply;
        /// <summary>Whether every value keeps its bytes, and whether two values can become one.</summary>
        public readonly bool IsCopy, IsLossy;

        public Recode(Action<Reader, Writer> apply, bool isCopy = false, bool isLossy = false) =>
            (Apply, IsCopy, IsLossy) = (apply, isCopy, isLossy);

        public byte[] Convert(byte[] bytes)
        {
            var (reader, writer) = (new Reader(bytes), new Writer());
            Apply(reader, writer);
            reader.Finish();
            return writer.ToArray();
        }

        /// <summary>Null if there is no value, or the second type has no such value.</summary>
        public byte[] TryConvert(byte[] bytes)
        {
            try
            {
                return bytes == null ? null : Convert(bytes);
            }
            catch (DecodeException)
            {
                return null;
            }
        }
    }

    /// <summary>Two types differ in a way that cannot be bridged.</summary>
    internal sealed class MismatchException : Exception
    {
        public MismatchException(string message) : base(message) { }
    }

    /// <summary>Matches the world's version of a type with the game's, as `docs/internals/protocol.md` says.</summary>
    internal sealed class Crossing
    {
        /// <summary>Within the SDK, a variant that the game's type lacks is this position, and then its name.</summary>
        public const ulong UnknownVariant = uint.MaxValue;

        private readonly bool isReading;
        /// <summary>A field of the game's with one of these names needs its counterpart.</summary>
        private readonly string[] gone;

        private readonly Action onMadeUp;

        private Crossing(bool isReading, string[] gone, Action onMadeUp = null) =>
            (this.isReading, this.gone, this.onMadeUp) = (isReading, gone, onMadeUp);

        /// <summary>For reading. It tells whenever a conversion gives a field its default, or an `f32` more digits.</summary>
        public static Crossing Watched(Action onMadeUp) => new Crossing(true, Array.Empty<string>(), onMadeUp);

        public static Crossing Reading(params string[] gone) => new Crossing(true, gone);

        public static Crossing Sending(params string[] gone) => new Crossing(false, gone);

        /// <summary>For the value of one of the world's fields. A place leaves out the numbers of unnamed fields.</summary>
        public Crossing Inside(string field)
        {
            if (gone.Length == 0 || char.IsDigit(field[0])) return this;
            var places = gone.Where(it => it.StartsWith($".{field}.", StringComparison.Ordinal)).Select(it => it.Substring(field.Length + 1));
            return new Crossing(isReading, gone.Where(it => !it.StartsWith(".", StringComparison.Ordinal) && !HasPlace(it)).Concat(places).ToArray(), onMadeUp);
        }

        /// <summary>A name that is gone counts at every depth, unless the list has its places too, as in `.pet.name`.</summary>
        public bool IsGone(Member field) => field.IsAmong(gone.Where(it => !HasPlace(it)).Select(it => it.TrimStart('.')).ToArray());

        /// <summary>Whether this entry of a `gone` list stands for an order of a tuple that a publish has given up.</summary>
        public static bool IsFormerOrder(string mark) => mark.StartsWith("(", StringComparison.Ordinal);

        private bool HasPlace(string name) => Array.Exists(gone, it => it.EndsWith("." + name, StringComparison.Ordinal));

        /// <summary>Null in place of a <see cref="MismatchException"/>.</summary>
        public Recode TryRecode(WireType from, WireType to)
        {
            try
            {
                return Recode(from, to);
            }
            catch (MismatchException)
            {
                return null;
            }
        }

        public Recode Recode(WireType from, WireType to)
        {
            if (from.Kind == to.Kind && to.Kind == TypeKind.Struct) return Fields(from.Members, to.Members);
            if (from.Kind == to.Kind && to.Kind == TypeKind.Enum) return Variants(from.Members, to.Members);
            if (from.Kind == to.Kind && to.Kind == TypeKind.Option) return Repeated(from, Recode(from.Inner, to.Inner));
            if (to.IsEmpty) return Drop(new Member("0", from));
            if (to.Kind == TypeKind.Option)
            {
                return from.IsEmpty && !to.Inner.IsEmpty
                    ? MakingUp(new Recode((_, writer) => writer.Bool(false)))
                    : After((_, writer) => writer.Bool(true), Recode(from, to.Inner));
            }
            if (from.Kind == TypeKind.Option) return After(RequireValue, Recode(from.Inner, to));
            if (from.Kind == to.Kind && to.Kind != TypeKind.List || (from.Kind, to.Kind) == (TypeKind.String, TypeKind.Bytes))
                return new Recode(from.Copy, isCopy: true);
            if (from.Element != null && to.Element != null) return Repeated(from, Recode(from.Element, to.Element));
            if (from.Kind == TypeKind.F32 && to.IsNumber) return MakingUp(Numbers.Recode(from, to));
            if (from.IsNumber && to.IsNumber) return Numbers.Recode(from, to);
            throw new MismatchException($"{from} does not become {to}");
        }

        private Recode MakingUp(Recode recode) => onMadeUp == null ? recode : After((_, _) => onMadeUp(), recode);

        private Recode Fields(Member[] from, Member[] to)
        {
            CheckUnmatched(isReading ? to : from, isReading ? from : to);
            int[] found = Matches(from, to), starts = new int[from.Length];
            var parts = to.Select((field, at) => found[at] < 0 ? MakingUp(StandIn(field)) : Part(from[found[at]], field)).ToArray();
            var skipped = from.Select((field, at) => found.Contains(at) ? PassOver(field.Type) : Drop(field)).ToArray();
            bool isInOrder = found.SequenceEqual(Enumerable.Range(0, from.Length));
            void Apply(Reader reader, Writer writer)
            {
                for (int at = 0; at < from.Length && !isInOrder; at++)
                {
                    starts[at] = reader.Position;
                    skipped[at].Apply(reader, writer);
                }
                int end = reader.Position;
                for (int at = 0; at < parts.Length; at++)
                {
                    if (!isInOrder && found[at] >= 0) reader.Position = starts[found[at]];
                    parts[at].Apply(reader, writer);
                }
                if (!isInOrder) reader.Position = end;
            }
            return new Recode(Apply, isInOrder && parts.All(part => part.IsCopy),
                parts.Any(part => part.IsLossy) || from.Where((field, at) => !found.Contains(at) && !field.Type.IsEmpty).Any());
        }

        private Recode Variants(Member[] from, Member[] to)
        {
            int[] found = Matches(from, to);
            var parts = from.Select((variant, at) =>
            {
                int position = Array.LastIndexOf(found, at);
                if (position < 0) return Unknown(variant);
                var payload = Part(variant, to[position]);
                return After((_, writer) => writer.Count(position), payload, position == at && payload.IsCopy);
            }).ToArray();
            void Apply(Reader reader, Writer writer)
            {
                if (!isReading && reader.UnknownVariant() is string name)
                {
                    int position = Member.Find(to, name);
                    writer.Count(position >= 0 && to[position].Type.IsEmpty ? position : throw NoVariant(name));
                }
                else parts[reader.Variant(parts.Length)].Apply(reader, writer);
            }
            return new Recode(Apply, parts.All(part => part.IsCopy), parts.Any(part => part.IsLossy));
        }

        private Recode Unknown(Member variant) => isReading
            ? After((_, writer) => writer.Varint(UnknownVariant).String(variant.Name), PassOver(variant.Type))
            : new Recode((_, _) => throw NoVariant(variant.Name));

        private Recode Part(Member from, Member to)
        {
            try
            {
                return Inside(isReading ? from.Name : to.Name).Recode(from.Type, to.Type);
            }
            catch (MismatchException error)
            {
                throw new MismatchException($"`{to.Name}`: {error.Message}");
            }
        }

        private void CheckUnmatched(Member[] ours, Member[] worlds)
        {
            if (Array.Find(ours, it => it.Counterpart(ours, worlds) < 0 && IsGone(it)) is Member lost)
                throw new MismatchException($"the field `{lost.Name}` is gone");
            // A client that is two renames ahead has no name left in common with the world. One that is behind would look the same, so
            // the world lists such a field as `NAME?` when it drops it.
            if (Array.Find(ours, it => it.Was != null && it.Counterpart(ours, worlds) < 0 && Array.IndexOf(gone, it.Name + "?") < 0) is Member renamed
                && Array.Find(worlds, it => it.Counterpart(worlds, ours) < 0) is Member other)
                throw new MismatchException($"the field `{renamed.Name}` may once have been `{other.Name}`");
            // The payload of `Loot(Reward)` is the reward itself, and that of `Loot(Reward, bool)` a tuple.
            bool isOneATuple = ours.Length > 0 && worlds.Length > 0 && (ours[0].Name == "0") != (worlds[0].Name == "0");
            if (isOneATuple && ours.All(it => it.Counterpart(ours, worlds) < 0))
                throw new MismatchException("a tuple does not match named fields");
            // Only a default shows that a tuple's last parts are the new ones.
            if (Member.Find(ours, "0") == 0 && worlds.Skip(ours.Length).Any(it => it.StandIn == null))
                throw new MismatchException("a tuple has grown, and its last part has no default");
        }

        /// <summary>For each of `to`, its position in `from`.</summary>
        private static int[] Matches(Member[] from, Member[] to)
        {
            if (ReusedNameProblem(from, to) is string problem) throw new MismatchException(problem);
            return Array.ConvertAll(to, field => field.Counterpart(to, from));
        }

        /// <summary>Null unless a name means one thing to the game and another to the world.</summary>
        public static string ReusedNameProblem(Member[] from, Member[] to)
        {
            bool IsInBoth(string name) => Member.Find(from, name) >= 0 && Member.Find(to, name) >= 0;
            Member ReuseIn(Member[] later, Member[] earlier)
            {
                var all = Array.FindAll(later, it => it.Was != null && Member.Find(earlier, it.Was) >= 0 && Member.Find(earlier, it.Name) < 0);
                return Array.Find(all, it => IsInBoth(it.Was) || all.Count(other => other.Was == it.Was) > 1);
            }
            // The other side has both its former name and a field that had its own, and either may be the later.
            Member TornIn(Member[] fields, Member[] others) => Array.Find(fields, it => it.Was != null && Member.Find(others, it.Name) < 0
                && others.Count(other => (it.Was == other.Name || other.Was == it.Name) && Member.Find(fields, other.Name) < 0) > 1);
            var renamed = ReuseIn(from, to) ?? ReuseIn(to, from) ?? TornIn(from, to) ?? TornIn(to, from);
            return renamed == null ? null : $"the name `{renamed.Was}` has passed to something else";
        }

        private static Recode StandIn(Member field) => field.StandIn is byte[] bytes
            ? new Recode((_, writer) => writer.Raw(bytes))
            : throw new MismatchException($"the field `{field.Name}` has no value and no default");

        private void Skip(WireType type, Reader reader) => type.Skip(reader, mayBeUnknown: !isReading);

        private Recode PassOver(WireType type) => new Recode((reader, _) => Skip(type, reader), isLossy: !type.IsEmpty);

        /// <summary>Only its default may be left out of what is sent.</summary>
        private Recode Drop(Member field)
        {
            if (isReading) return PassOver(field.Type);
            var (expected, given) = (new Writer().Raw(field.StandIn ?? Array.Empty<byte>()), new Writer());
            void Apply(Reader reader, Writer _)
            {
                int start = reader.Position;
                Skip(field.Type, reader);
                if (!given.Clear().Raw(reader.Buffer, start, reader.Position - start).HasSameBytes(expected))
                    throw new DecodeException($"the world lacks `{field.Name}`, and it does not have its default");
            }
            return new Recode(Apply, isLossy: !field.Type.IsEmpty);
        }

        private static Recode After(Action<Reader, Writer> first, Recode inner, bool isCopy = false) =>
            new Recode(first + inner.Apply, isCopy, inner.IsLossy);

        private static Recode Repeated(WireType from, Recode inner) => new Recode(
            (reader, writer) =>
            {
                int left = from.ReadCount(reader);
                for (writer.Count(left); left > 0; left--) inner.Apply(reader, writer);
            },
            inner.IsCopy,
            inner.IsLossy);

        private static void RequireValue(Reader reader, Writer _)
        {
            if (!reader.Bool()) throw new DecodeException("a value that is required is missing");
        }

        private static DecodeException NoVariant(string name) => new DecodeException($"there is no variant `{name}`");
    }
}
