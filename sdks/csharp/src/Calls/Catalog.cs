using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The game's call under one of the world's versions of it.</summary>
    internal sealed class Target
    {
        public readonly uint Id;
        /// <summary>Has the types of the result. They are the game's very own if they are the same, so that nothing is converted.</summary>
        public readonly Signature Types;
        private readonly Recode send;
        /// <summary>The world's type of the arguments.</summary>
        private readonly WireType takes;
        private readonly bool takesOwnBytes;
        private Fingerprinter fingerprinter;

        /// <param name="worlds">It has no arguments if it comes from a save.</param>
        public Target(Signature own, uint id, Signature worlds, Signature present = null)
        {
            WireType Shared(WireType ours, WireType theirs) => ours.IsSameAs(theirs) ? ours : theirs;
            Id = id;
            Types = new Signature(own.Name, own.Arguments, Shared(own.Value, worlds.Value), Shared(own.Error, worlds.Error))
            {
                Gone = worlds.Gone,
                Present = present,
            };
            if (worlds.Arguments == null) return;
            (takes, takesOwnBytes) = (worlds.Arguments, own.Arguments.IsSameAs(worlds.Arguments));
            send = Crossing.Sending(worlds.Gone).TryRecode(own.Arguments, worlds.Arguments);
            var reading = Crossing.Reading(worlds.Gone);
            Fits = send != null && reading.TryRecode(worlds.Value, own.Value) != null && reading.TryRecode(worlds.Error, own.Error) != null;
            IsNarrow = IsLossy || Narrowing.Narrows(worlds.Value, own.Value) || Narrowing.Narrows(worlds.Error, own.Error);
        }

        /// <summary>Whether there is a way for the arguments and for the results.</summary>
        public bool Fits { get; }

        /// <summary>Whether it cannot hold all of the game's arguments, values and errors as they are.</summary>
        public bool IsNarrow { get; }

        public bool Serves(byte[] arguments) => !IsNarrow && Convert(arguments) != null;

        /// <summary>The arguments in the world's types, or null if those have no such value.</summary>
        public byte[] Convert(byte[] arguments) => takesOwnBytes ? arguments : send?.TryConvert(arguments);

        /// <summary>Whether it may round or cut the arguments.</summary>
        public bool IsLossy => send?.IsLossy == true;

        /// <summary>The world may have no version with the game's own types, so a former one goes by the current one's.</summary>
        public uint Fingerprint(byte[] arguments, Target current) => current != this && Onward(arguments, current) is byte[] given
            ? new Fingerprinter(current.takes).OfChecked(given)
            : (fingerprinter ??= new Fingerprinter(Types.Arguments)).Of(arguments);

        /// <summary>What the current version gets of the arguments by way of this one.</summary>
        private byte[] Onward(byte[] arguments, Target current) =>
            Crossing.Sending(current.Types.Gone).TryRecode(takes, current.takes)?.TryConvert(Convert(arguments));

        /// <summary>Whether the module would get other arguments by way of this version than it would get directly.</summary>
        public bool Alters(byte[] arguments, Target current)
        {
            if (!IsLossy) return false;
            byte[] through = Onward(arguments, current);
            byte[] direct = current.Convert(arguments);
            // What the game did not give may have the default of either version.
            var back = Crossing.Reading().TryRecode(current.takes, Types.Arguments);
            return !AreEqual(through, direct) && !(back?.TryConvert(through) is byte[] given && AreEqual(given, back.TryConvert(direct)));
        }

        private static bool AreEqual(byte[] left, byte[] right) => left == null || right == null ? left == right : left.SequenceEqual(right);

        /// <summary>Whether a result has the bytes that it would have in the other types.</summary>
        public bool AnswersIn(Signature other) => EncodeAlike(Types.Value, other.Value) && EncodeAlike(Types.Error, other.Error);

        private static bool EncodeAlike(WireType left, WireType right) => IsCopied(left, right) || IsCopied(right, left);

        private static bool IsCopied(WireType from, WireType to) => Crossing.Reading().TryRecode(from, to)?.IsCopy == true;
    }

    /// <summary>What a client needs of a schema: the calls, and the names of the event tables.</summary>
    internal sealed class Catalog
    {
        /// <summary>No module has this call, so the world refuses it, and that refusal is the request's fence.</summary>
        public const uint NoSuchCall = uint.MaxValue;

        public readonly ulong Hash;
        private readonly HashSet<string> eventTables;
        private readonly Definition[] calls;
        /// <summary>Comparing types is slow, so each name remembers the last signature that was made with it.</summary>
        private readonly Dictionary<string, (Signature Own, Target[] Versions, bool IsAmbiguous)> targets = new();

        private sealed class Definition
        {
            private const uint FormerTag = 2, WasTag = 3;

            public readonly uint Id;
            public readonly Signature Signature;
            public readonly string Was;
            private readonly Named named;

            public Definition(Reader reader)
            {
                (Id, named) = (reader.U32(), new Named(reader));
                Signature = new Signature(named.Name, WireType.ReadFields(reader), WireType.Read(reader), WireType.Read(reader))
                {
                    Gone = named.Gone,
                };
                Was = named.Optional(WasTag)?.String();
                reader.Variant(3);
            }

            public Definition[] Former { get; private set; } = Array.Empty<Definition>();

            /// <summary>The current one first.</summary>
            public IEnumerable<Definition> Versions => Former.Prepend(this);

            public bool HasVersion(uint? id) => Versions.Any(it => it.Id == id);

            public Definition WithFormer()
            {
                Former = named.Attribute(FormerTag)?.List(it => new Definition(it)) ?? Former;
                return this;
            }
        }

        public Catalog(Reader reader)
        {
            Hash = reader.Varint();
            var names = reader.List(ReadTable).Where(table => table.HoldsEvents).Select(table => table.Name);
            eventTables = new HashSet<string>(names, StringComparer.OrdinalIgnoreCase);
            calls = reader.List(it => new Definition(it).WithFormer());
            var formerNames = new HashSet<string>(calls.Where(it => it.Was != it.Signature.Name).Select(it => it.Was));
            foreach (var call in calls.Select(it => it.Signature))
                call.ReusesName = formerNames.Contains(call.Name) || call.Gone.Contains("reused:" + call.Name);
        }

        private static Shape ReadTable(Reader reader)
        {
            var shape = new Shape(reader);
            reader.List(index => (WireType.ReadName(index), index.List(column => column.Int()), index.Variant(2), index.Bool()));
            const int rule = 2;
            if (reader.Variant(3) == rule) reader.String();
            return shape;
        }

        public bool HasEventTableNamedIn(string text)
        {
            for (int start = 0, end = 0; eventTables.Count > 0 && start < text.Length; start = ++end)
            {
                while (end < text.Length && text[end] < 128 && (char.IsLetterOrDigit(text[end]) || text[end] == '_')) end++;
                if (eventTables.Contains(text.Substring(start, end - start))) return true;
            }
            return false;
        }

        public Signature Called(string name) => Find(name)?.Signature;

        public Target Current(Signature own) => VersionsOf(own) is { Length: > 0 } versions && versions[0].Fits ? versions[0] : null;

        public Target WithId(Signature own, uint? id)
        {
            foreach (var version in ReadingsOf(own).Versions)
            {
                if (version.Id == id) return version;
            }
            return null;
        }

        /// <summary>Only the `id` tells which of two calls is meant.</summary>
        public CallHistory HistoryOf(Signature own, uint? id, bool hasFloated)
        {
            var found = CallsMeant(own);
            var call = Array.Find(found, it => found.Length == 1 || it.HasVersion(id));
            return new CallHistory((call?.Versions ?? Array.Empty<Definition>()).Select(it => (it.Id, it.Signature)).ToArray(), id, hasFloated);
        }

        /// <summary>The version to send a call to, whose results must have the bytes that they would have had under `asked`.</summary>
        public Target AnsweringAlike(Signature own, Target asked, byte[] arguments)
        {
            var (versions, types) = (VersionsOf(own), asked?.Types ?? own);
            var found = WithId(own, asked?.Id);
            for (int at = 0; found == null && at < versions.Length; at++)
            {
                if (versions[at].AnswersIn(types)) found = versions[at];
            }
            int position = Array.IndexOf(versions, found);
            return position <= 0 ? found : Taker(versions, position, types, arguments);
        }

        private static Target Taker(Target[] versions, int position, Signature types, byte[] arguments)
        {
            // A save of release 0.4.0 may name a version that loses what the module would now take as it is.
            bool Takes(Target it) => it.Convert(arguments) != null && (it == versions[0] || !it.Alters(arguments, versions[0]));
            // A later version may take the arguments, and give the bytes that a save expects.
            return Takes(versions[position]) ? versions[position] : versions.Take(position).FirstOrDefault(it => it.AnswersIn(types) && Takes(it));
        }

        /// <summary>
        /// For a call that floats: the current version, if that fits it. One whose version is gone stays as it is, since the name may
        /// have another meaning by now.
        /// </summary>
        public Target CurrentIfFitting(Signature own, Target asked, byte[] arguments) =>
            (asked == null || WithId(own, asked.Id) != null) && Current(own)?.Convert(arguments) != null ? Current(own) : asked;

        /// <summary>It is 0 unless the target may round or cut the call's arguments.</summary>
        public uint Fingerprint(Signature own, Target target, byte[] arguments) =>
            target.IsLossy && VersionsOf(own).FirstOrDefault() is Target current ? target.Fingerprint(arguments, current) : 0;

        private Definition Find(string name) =>
            Array.Find(calls, it => it.Signature.Name == name) ?? Array.Find(calls, it => it.Was == name);

        /// <summary>The current one first.</summary>
        private Target[] VersionsOf(Signature own) => ReadingsOf(own) is (_, var versions, false) ? versions : Array.Empty<Target>();

        /// <summary>The versions of the calls that it may mean. Only an id tells which of two, or that its tuples are in the present order.</summary>
        private (Signature Own, Target[] Versions, bool IsAmbiguous) ReadingsOf(Signature own) =>
            targets.TryGetValue(own.Name, out var known) && known.Own == own ? known : targets[own.Name] = Match(own);

        private (Signature, Target[], bool) Match(Signature own)
        {
            var found = CallsMeant(own);
            var versions = found.SelectMany(call => call.Versions.Select(it => new Target(own, it.Id, it.Signature, call.Signature)));
            var formerOrders = found.SelectMany(call => call.Signature.Gone).Where(Crossing.IsFormerOrder);
            return (own, versions.ToArray(), found.Length > 1 || formerOrders.Any(it => own.Orders?.Contains(it) != false));
        }

        private Definition[] CallsMeant(Signature own)
        {
            if (own.ReusesName) return Array.FindAll(calls, it => it.Signature.Name == own.Name && it.Signature.ReusesName);
            var known = Array.FindAll(calls, it => it.Signature.Name == own.Name || it.Was == own.Name);
            if (known.Length > 0) return known;
            // A save does not keep the former name by which its call was found, but no id is reused.
            return Array.FindAll(calls, it => it.HasVersion(own.SavedId) || it.Signature.Name == own.Was && !it.Signature.ReusesName);
        }
    }
}
