using System;
using System.Collections.Generic;
using System.Linq;
using QuerySet = System.Collections.Generic.SortedDictionary<uint, byte[]>;

namespace Worldkeep
{
    /// <summary>
    /// The client's standing queries. A change that a connection leaves unanswered is asked for again on the next.
    /// </summary>
    internal sealed class Subscriptions
    {
        private sealed class Change
        {
            public uint[] Drop;
            public QuerySet Set;
            public string[] Texts;
            /// <summary>The queries that it may turn into lists, or back.</summary>
            public uint[] Turned;
            public byte[] Message;
            /// <summary>Those of the changes that it took the place of, then its own. They are called in this order.</summary>
            public List<Action<ulong, Exception>> Waiting = new();
            /// <summary>The place of the first of those among all changes, from 1.</summary>
            public long Number;
            /// <summary>It asks for events, and a later call may have run on a connection that lost its answer.</summary>
            public bool MayBeOvertaken;
            /// <summary>What it asked for on such a connection. Only the next schema may show that those are events.</summary>
            public string[] OvertakenTexts = Array.Empty<string>();
            /// <summary>It went in a Hello that got no snapshot. The connect hook may have run for that one.</summary>
            public bool WasInLostHello;

            public IEnumerable<uint> Named => Drop.Concat(Set.Keys);

            public bool NamesEventsBefore(Request request, Catalog catalog) =>
                Number <= request.ChangesBefore && Texts.Any(catalog.HasEventTableNamedIn);

            public QuerySet ApplyTo(QuerySet queries)
            {
                foreach (uint id in Drop) queries.Remove(id);
                foreach (var query in Set) queries[query.Key] = query.Value;
                return queries;
            }
        }

        /// <summary>Those of the standing queries whose rows the cache lacks, and why.</summary>
        public readonly Dictionary<uint, QueryException> Suspended = new Dictionary<uint, QueryException>();
        /// <summary>Those that a node has accepted.</summary>
        private readonly QuerySet standing = new QuerySet();
        private readonly List<Change> changes = new List<Change>();
        private readonly Dictionary<uint, int> listNumbers = new Dictionary<uint, int>();
        private uint nextId;
        /// <summary>How many of `changes` this connection has been told of.</summary>
        private int sent;
        /// <summary>How many of them went in its Hello, to be answered by its first snapshot.</summary>
        private int inHello;
        /// <summary>
        /// A bad query in a Hello closes the connection, so the next Hello leaves changes out and they get an ordinary
        /// refusal.
        /// </summary>
        private bool helloRefused;
        /// <summary>What the node has said of the next block. It takes effect with that block.</summary>
        private (QueryException[] LeftOut, uint? Restored) announced;

        /// <summary>How many changes the game has asked for.</summary>
        public long Asked { get; private set; }

        public uint NewId() => nextId++;

        /// <summary>A change that has to wait for a connection takes the place of one that it makes pointless.</summary>
        public void Push(QueryChange wanted, bool mustWait, Action<ulong, Exception> answer)
        {
            var turned = wanted.Set.Keys.Where(id => wanted.Set[id].IsList != listNumbers.ContainsKey(id)).ToArray();
            if (wanted.Set.Values.Any(query => query.IsList)) NumberLists(wanted);
            var set = new QuerySet(wanted.Set.ToDictionary(it => it.Key, it => it.Value.Encode(it.Value.IsList ? listNumbers[it.Key] : -1)));
            var change = new Change { Drop = wanted.Drop.ToArray(), Set = set, Waiting = { answer } };
            var message = new Writer().Start(ClientMessage.Change);
            change.Turned = turned;
            change.Message = WriteQueries(message.List(change.Drop, id => message.Varint(id)), set).End().ToArray();
            Wire.CheckSize("the change", change.Message.Length, Wire.QueryBytesMax);
            if (set.Count > 0) Wire.CheckSize("the queries", SizeOf(change.ApplyTo(After(changes.Count))), Wire.QueryBytesMax);
            foreach (uint id in set.Keys) nextId = Math.Max(nextId, id + 1);
            (change.Texts, change.Number) = (wanted.Set.Values.Select(query => query.Text).ToArray(), ++Asked);
            if (mustWait) CollapseInto(change);
            changes.Add(change);
        }

        /// <summary>
        /// A list keeps its number, so that a replacement brings only the rows that differ. No other gets it until its drop has been
        /// answered.
        /// </summary>
        private void NumberLists(QueryChange wanted)
        {
            var inUse = standing.Keys.Concat(changes.SelectMany(change => change.Set.Keys));
            foreach (uint id in listNumbers.Keys.Except(inUse).ToArray()) listNumbers.Remove(id);
            int free = 0;
            foreach (var query in wanted.Set)
            {
                if (!query.Value.IsList || listNumbers.ContainsKey(query.Key)) continue;
                while (listNumbers.ContainsValue(free)) free++;
                listNumbers[query.Key] = free;
            }
        }

        /// <summary>
        /// Removes the unsent change that sets the same queries, unless one in between drops any query, names one of
        /// these, or may count on its new columns.
        /// </summary>
        private void CollapseInto(Change next)
        {
            for (int at = changes.Count - 1; at >= sent; at--)
            {
                var earlier = changes[at];
                if (earlier.Drop.Length > 0 || next.Drop.Length > 0) return;
                if (!earlier.Set.Keys.Any(next.Set.ContainsKey)) continue;
                if (!earlier.Set.Keys.SequenceEqual(next.Set.Keys)) return;
                if (at < changes.Count - 1 && !KeepsColumns(at)) return;
                changes.RemoveAt(at);
                earlier.Waiting.AddRange(next.Waiting);
                (next.Waiting, next.Number) = (earlier.Waiting, earlier.Number);
                next.MayBeOvertaken |= earlier.MayBeOvertaken;
                next.OvertakenTexts = next.OvertakenTexts.Union(earlier.OvertakenTexts).ToArray();
                next.WasInLostHello |= earlier.WasInLostHello;
                return;
            }
        }

        /// <summary>Whether each query that this change replaces is the same from `SELECT` to `WHERE`.</summary>
        private bool KeepsColumns(int at)
        {
            static IEnumerable<string> Start(byte[] query) => new Reader(query).String()
                .Split((char[])null, StringSplitOptions.RemoveEmptyEntries)
                .SkipWhile(word => !word.Equals("select", StringComparison.OrdinalIgnoreCase))
                .TakeWhile(word => !word.Equals("where", StringComparison.OrdinalIgnoreCase));
            var before = After(at);
            return changes[at].Set.All(query => !before.TryGetValue(query.Key, out var old)
                || !changes[at].Turned.Contains(query.Key) && Start(old).SequenceEqual(Start(query.Value)));
        }

        /// <summary>The queries as they will be once this many changes have taken effect.</summary>
        private QuerySet After(int count) =>
            changes.Take(count).Aggregate(new QuerySet(standing), (queries, change) => change.ApplyTo(queries));

        private static int SizeOf(QuerySet queries) => WriteQueries(new Writer(), queries).Length;

        private static Writer WriteQueries(Writer writer, QuerySet queries) =>
            writer.List(queries, query => writer.Varint(query.Key).Raw(query.Value));

        /// <summary>The connection has ended, and all that it was told or had announced with it.</summary>
        public void Disconnected()
        {
            foreach (var change in changes.Take(Math.Min(inHello, sent))) change.WasInLostHello = true;
            (sent, announced) = (0, default);
            var unanswered = changes.ToArray();
            changes.Clear();
            foreach (var change in unanswered)
            {
                CollapseInto(change);
                changes.Add(change);
            }
        }

        /// <summary>A client that needs a snapshot anyway asks for all its queries in one.</summary>
        public void WriteHello(Writer writer, bool isResuming)
        {
            // Changes may have counted on a drop that was refused. A node refuses those that do not fit.
            bool asTheyStand = isResuming || helloRefused || SizeOf(After(changes.Count)) > Wire.QueryBytesMax;
            sent = inHello = asTheyStand ? 0 : changes.Count;
            WriteQueries(writer, After(inHello));
        }

        public void WriteHelloEnd(Writer writer)
        {
            uint[] suspended = Suspended.Keys.Except(changes.Take(inHello).SelectMany(change => change.Named)).ToArray();
            writer.List(suspended, id => writer.Varint(id)).Bool(inHello > 0);
        }

        /// <summary>
        /// Whether an unsent change from before this request may ask for events, which the request would miss. A query on rows
        /// loses nothing by being late.
        /// </summary>
        public bool HoldsUp(Request request, Catalog catalog)
        {
            for (int at = sent; catalog != null && at < changes.Count; at++)
                if (changes[at].NamesEventsBefore(request, catalog)) return true;
            return false;
        }

        /// <summary>Whether a change that may ask for events is on its way.</summary>
        public bool AwaitsEvents(Catalog catalog) =>
            catalog != null && changes.Take(sent).Any(change => change.Texts.Any(catalog.HasEventTableNamedIn));

        /// <summary>
        /// Comes before `Disconnected` if calls are pending. The last may have run, and the changes from before it will take effect
        /// only on the next connection.
        /// </summary>
        public void NoteCallsInDoubt(Request last, Catalog catalog)
        {
            for (int at = inHello; catalog != null && at < Math.Min(sent, changes.Count); at++)
            {
                var change = changes[at];
                change.MayBeOvertaken |= change.NamesEventsBefore(last, catalog);
                if (change.Number <= last.ChangesBefore) change.OvertakenTexts = change.OvertakenTexts.Union(change.Texts).ToArray();
            }
        }

        /// <summary>Whether the block answers a change that may have missed the events of a call or a login.</summary>
        public bool MayBeOvertaken(Block block, Catalog catalog) =>
            changes.Take(block.IsSnapshot ? inHello : announced.Restored == null ? 1 : 0).Any(change =>
                change.MayBeOvertaken || catalog != null && change.OvertakenTexts.Any(catalog.HasEventTableNamedIn)
                || change.WasInLostHello && catalog != null && change.Texts.Any(catalog.HasEventTableNamedIn));

        public bool WriteNext(Writer writer) => Unanswered.WriteNext(writer, changes, change => change.Message, ref sent);

        public void ExpectSnapshotWithout(QueryException[] leftOut)
        {
            if (!leftOut.All(error => error.Query is uint id && standing.ContainsKey(id)))
                throw Ending.Broken("an unknown query is suspended");
            announced = (leftOut, null);
        }

        public void ExpectRowsOf(uint id)
        {
            if (!Suspended.ContainsKey(id)) throw Ending.Broken("a query is restored that was not suspended");
            announced = (null, id);
        }

        /// <summary>Checks that a block that is no snapshot has a cause.</summary>
        public void ExpectBlock()
        {
            if (announced.Restored == null) ExpectAnswer();
        }

        private void ExpectAnswer()
        {
            if (sent <= inHello) throw Ending.Broken("an answer to no change of queries");
        }

        /// <summary>Returns what the block did besides changing rows.</summary>
        public (QueryException[] LeftOut, uint? Restored) BlockApplied(Block block)
        {
            var news = (LeftOut: announced.LeftOut ?? Array.Empty<QueryException>(), announced.Restored);
            announced = default;
            if (block.IsSnapshot)
            {
                for (helloRefused = false; inHello > 0; inHello--) Answer(block.Offset, null);
                foreach (var error in news.LeftOut) Suspended[error.Query.Value] = error;
            }
            else if (news.Restored is uint id) Suspended.Remove(id);
            else Answer(block.Offset, null);
            return news;
        }

        public void Refused(QueryException error)
        {
            ExpectAnswer();
            Answer(0, error);
        }

        private void Answer(ulong offset, Exception error)
        {
            var oldest = changes[0];
            changes.RemoveAt(0);
            sent--;
            if (error == null)
            {
                foreach (uint id in oldest.Named) Suspended.Remove(id);
                oldest.ApplyTo(standing);
            }
            foreach (var answer in oldest.Waiting) answer(offset, error);
        }

        /// <summary>After a bad query has closed the connection: whether a plainer Hello may be the cure.</summary>
        public bool BlameHello()
        {
            helloRefused |= inHello > 0;
            return inHello > 0;
        }

        public void Stop(Exception error)
        {
            foreach (var answer in changes.SelectMany(change => change.Waiting)) answer(0, error);
            changes.Clear();
        }
    }
}
