using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    internal enum StepKind : byte { Rows, Transaction, Outcome, Progress, Block, Other }

    /// <summary>A little work for the game's thread.</summary>
    internal struct Step
    {
        public StepKind Kind;
        /// <summary>A count of rows, an offset or a sequence number.</summary>
        public ulong Number;
        /// <summary>A feed, a call's outcome, a block, or an action on the session.</summary>
        public object Subject;
        public byte[] Tag;
        /// <summary>A transaction's time.</summary>
        public ulong Millis;
    }

    /// <summary>Turns one connection's frames into steps, off the game's thread. It knows nothing of the cached rows.</summary>
    internal sealed class FrameDecoder
    {
        /// <summary>Added to the table of an update that has a splice for its patch.</summary>
        private const ulong Spliced = 1 << 16;
        /// <summary>A part of a frame starts with one of these and a 0, as no frame does.</summary>
        private const byte MoreParts = 0x81, LastPart = 0x82;
        private const int RowsPerStep = 128;

        public readonly ConcurrentQueue<Step> Steps = new ConcurrentQueue<Step>();
        /// <summary>The offset that the next frame must continue from. The session sets it before its Hello.</summary>
        public ulong Announced;
        /// <summary>The last that this connection has brought. Its step may still be waiting.</summary>
        public volatile Catalog NewestCatalog;
        /// <summary>How many look-ups of the ID 0-0 have been answered. Each ends a <see cref="Link.StartReadingAhead"/>.</summary>
        public volatile int EmptyLookups;
        /// <summary>On the game's thread, decoding pauses soon after this time.</summary>
        public double Deadline = double.PositiveInfinity;
        /// <summary>The frame that is being read, and the block in it, whose operations are in `fields`.</summary>
        private Reader openFrame;
        private Block openBlock;
        private uint items;
        private readonly Cache cache;
        private Dictionary<ulong, TableFeed> feeds = new Dictionary<ulong, TableFeed>();
        /// <summary>Those that the next snapshot does not replace.</summary>
        private ulong[] keptTables = Array.Empty<ulong>();
        private bool isWelcomed, isLive;
        /// <summary>The operations that have no step yet.</summary>
        private (TableFeed Feed, int Count) run;
        /// <summary>Set while a transaction is open.</summary>
        private byte[] tag;
        /// <summary>The time of the last transaction.</summary>
        private ulong millis;
        private Writer parts;
        private readonly Unpacker unpacker = new Unpacker();
        /// <summary>Of one message or outcome, which may have more fields than this version reads.</summary>
        private readonly Reader fields = new Reader();

        public FrameDecoder(Cache cache) => this.cache = cache;

        public bool IsWelcomed => isWelcomed;

        /// <summary>If so, it takes no frame until <see cref="Continue"/> has come to the end of the last.</summary>
        public bool IsPaused { get; private set; }

        /// <summary>Takes a frame or a part of one. Once it has thrown, it must be given no more.</summary>
        public void Decode(Reader message)
        {
            int part = message.Left >= 2 && message.Buffer[message.Position + 1] == 0 ? message.Buffer[message.Position] : 0;
            if (part is MoreParts or LastPart)
            {
                message.Skip(2);
                if ((parts ??= new Writer()).Raw(message, message.Left).Length > Wire.FrameBytesMax)
                    throw Ending.Broken("a frame in parts is too large");
                if (part == MoreParts) return;
                (message, parts) = (new Reader().Over(parts), null);
            }
            Frame(unpacker.Unpack(message));
        }

        private void Frame(Reader frame)
        {
            ulong from = frame.Varint();
            if (from != Announced)
            {
                // A node that could not read the Hello does not know its offset, and may still say why.
                if (SkipTo(ServerMessage.Close, frame)) throw Ending.Read(fields);
                throw Ending.Broken($"a frame continues from offset {from}, but the last was {Announced}");
            }
            openFrame = frame;
            Continue();
        }

        public void Continue()
        {
            while (openBlock != null || openFrame.Left > 0)
            {
                IsPaused = unchecked(++items) % RowsPerStep == 0 && Clock.Now > Deadline;
                if (IsPaused) return;
                if (openBlock == null) Item(openFrame);
                else ContinueBlock();
            }
            EndTransaction(null);
            // They would keep a long frame's memory.
            openFrame = null;
            fields.Over(Array.Empty<byte>(), 0, 0);
        }

        public void Then(Action<Session> action) => Steps.Enqueue(new Step { Kind = StepKind.Other, Subject = action });

        private void Item(Reader reader)
        {
            ulong header = reader.Varint(), argument = header >> 3;
            var kind = (ItemKind)(header & 7);
            if (IsRowOperation(kind) || kind == ItemKind.Committed)
            {
                if (tag == null) throw Ending.Broken("a row or a result outside a transaction");
                if (kind == ItemKind.Committed) EndTransaction(WireOutcome.Committed(Announced, reader.Raw(Length(argument))));
                else RowOperation(kind, argument, reader);
                return;
            }
            EndTransaction(null);
            if (kind == ItemKind.Message) Message(Open(reader, argument), reader);
            else if (!isWelcomed) throw Ending.Broken("the Welcome is missing");
            else if (kind == ItemKind.Outcome)
            {
                var outcome = WireOutcome.Read(reader.Take(reader.Length(), fields));
                Steps.Enqueue(new Step { Kind = StepKind.Outcome, Number = argument, Subject = outcome });
            }
            else
            {
                ulong offset = Announced + reader.Varint();
                if (offset <= Announced || !isLive) throw Ending.Broken("a transaction is out of order");
                (Announced, millis, tag) = (offset, millis + reader.Varint(), reader.Raw(Length(argument)));
            }
        }

        private static int Length(ulong argument) => (int)Math.Min(argument, int.MaxValue);

        private static bool IsRowOperation(ItemKind kind) => kind >= ItemKind.Insert && kind <= ItemKind.Event;

        private void RowOperation(ItemKind kind, ulong argument, Reader reader)
        {
            bool isSplice = kind == ItemKind.Update && argument >= Spliced;
            ulong table = isSplice ? argument - Spliced : argument;
            if (!feeds.TryGetValue(table, out var feed)) throw Ending.Broken($"table {table} has no shape");
            if (!feed.Decode(kind, isSplice, reader)) return;
            if (run.Feed != feed || run.Count == RowsPerStep) EndRun();
            run = (feed, run.Count + 1);
        }

        private void EndRun()
        {
            if (run.Count > 0) Steps.Enqueue(new Step { Kind = StepKind.Rows, Number = (ulong)run.Count, Subject = run.Feed });
            run = default;
        }

        /// <param name="own">The outcome, if the transaction is this client's call.</param>
        private void EndTransaction(WireOutcome own)
        {
            if (tag == null) return;
            EndRun();
            Steps.Enqueue(new Step { Kind = StepKind.Transaction, Number = Announced, Subject = own, Tag = tag, Millis = millis });
            tag = null;
        }

        /// <summary>Takes a whole message from the frame, and leaves `fields` after its number.</summary>
        private ServerMessage Open(Reader frame, ulong length)
        {
            frame.Take(length == 0 ? frame.Left : Length(length), fields);
            return (ServerMessage)Math.Min(fields.Varint(), (ulong)ServerMessage.Unknown);
        }

        private void Message(ServerMessage message, Reader frame)
        {
            if (message == ServerMessage.Unknown) return;
            if (message == ServerMessage.Close) throw Ending.Read(fields);
            if (message == ServerMessage.MoveAccepted && !isWelcomed)
            {
                Then(session => session.MoveAccepted(this));
                return;
            }
            if (message == ServerMessage.Welcome == isWelcomed) throw Ending.Broken("the Welcome is missing or repeated");
            isWelcomed = true;
            switch (message)
            {
                case ServerMessage.Welcome: Welcomed(new Welcome(fields), frame); break;
                case ServerMessage.Progress: Progress(fields.Varint()); break;
                case ServerMessage.TablesKept when isLive: keptTables = fields.List(r => r.Varint()); break;
                case ServerMessage.Block: BeginBlock(new Block(fields)); break;
                default: Then(ActionFor(message, fields)); break;
            }
        }

        private void Welcomed(Welcome welcome, Reader frame)
        {
            // A Welcome numbers the calls, and a handler's save then fixes their types. So its schema goes first.
            if (SkipTo(ServerMessage.Schema, frame)) Then(ActionFor(ServerMessage.Schema, fields));
            Then(session => session.Welcomed(welcome));
        }

        private Action<Session> ActionFor(ServerMessage message, Reader reader)
        {
            switch (message)
            {
                case ServerMessage.Schema:
                    var catalog = NewestCatalog = new Catalog(reader);
                    return session => session.Requests.UseCatalog(catalog);
                case ServerMessage.Resumed when !isLive:
                    var shapes = Shape.ReadAll(reader);
                    UseShapes(shapes, keepsRows: false);
                    isLive = true;
                    return session => session.Resumed(shapes);
                case ServerMessage.ChangeRefused:
                    var refusal = QueryException.Read(reader);
                    return session => session.Subscriptions.Refused(refusal);
                case ServerMessage.Rows:
                    var rows = new RowsAnswer(reader);
                    return session => session.TakeAnswer(rows);
                case ServerMessage.Found:
                    var found = new FoundAnswer(reader);
                    if (found.Request.Stream == 0) EmptyLookups++;
                    return session => session.Questions.Answer(found);
                case ServerMessage.Pong:
                    var (heardAt, time) = (Clock.Now, reader.Zigzag(ulong.MaxValue));
                    return session => session.ServerClock.Answered(heardAt, time);
                case ServerMessage.Fallback:
                    var (own, silence, survivors) = (reader.Varint(), reader.Varint(), reader.List(r => r.String()));
                    return session => session.NoteFallback(own, silence, survivors);
                case ServerMessage.Move:
                    var (nodes, isUrgent) = (reader.List(r => r.String()), reader.Bool());
                    return session => session.TryToMove(nodes, isUrgent);
                case ServerMessage.Term:
                    ulong term = reader.Varint();
                    return session => session.EnterTerm(term);
                case ServerMessage.QueriesSuspended:
                    var leftOut = reader.List(QueryException.Read);
                    return session => session.Subscriptions.ExpectSnapshotWithout(leftOut);
                case ServerMessage.QueryRestored:
                    uint query = reader.U32();
                    return session => session.Subscriptions.ExpectRowsOf(query);
                case ServerMessage.ResultVersion:
                    var (sequence, id) = (reader.Varint(), reader.U32());
                    return session => session.Requests.AnsweredIn(sequence, id);
                case ServerMessage.CallLimit:
                    uint? limit = reader.Bool() ? reader.U32() : (uint?)null;
                    return session => session.Requests.Pending.SetLimit(limit);
                default: throw Ending.Broken($"{message} is out of place");
            }
        }

        /// <summary>Opens the next item if it is this message, and otherwise reads nothing.</summary>
        private bool SkipTo(ServerMessage message, Reader frame)
        {
            int start = frame.Position;
            ulong header = frame.Left > 0 ? frame.Varint() : 0;
            if ((ItemKind)(header & 7) == ItemKind.Message && Open(frame, header >> 3) == message) return true;
            frame.Position = start;
            return false;
        }

        private void Progress(ulong offset)
        {
            if (offset < Announced) throw Ending.Broken("the offset went back");
            Announced = offset;
            // Even one that moves nothing shows that the node is there.
            Steps.Enqueue(new Step { Kind = StepKind.Progress, Number = isLive ? offset : 0 });
        }

        /// <summary>Returns the feeds that are new.</summary>
        private TableFeed[] UseShapes(Shape[] shapes, bool keepsRows)
        {
            var old = feeds;
            feeds = new Dictionary<ulong, TableFeed>();
            foreach (var shape in shapes)
            {
                bool mayKeep = keepsRows || keptTables.Contains((ulong)shape.Id);
                bool isKept = old.TryGetValue((ulong)shape.Id, out var feed) && mayKeep && shape.IsSameAs(feed.Shape);
                feeds[(ulong)shape.Id] = isKept ? feed : cache.NewFeed(shape);
            }
            if (!keptTables.All(id => feeds.TryGetValue(id, out var feed) && old.ContainsValue(feed)))
                throw Ending.Broken("a table is kept in another shape");
            keptTables = Array.Empty<ulong>();
            return feeds.Values.Except(old.Values).ToArray();
        }

        private void BeginBlock(Block block)
        {
            if (!isLive && !block.IsSnapshot) throw Ending.Broken("a block is out of order");
            block.Filled = UseShapes(block.Shapes, keepsRows: !block.IsSnapshot);
            foreach (var feed in block.Filled) feed.StartFilling();
            fields.Take(fields.Length(), fields);
            openBlock = block;
        }

        private void ContinueBlock()
        {
            if (fields.Left > 0)
            {
                ulong header = fields.Varint();
                if (!IsRowOperation((ItemKind)(header & 7))) throw Ending.Broken("a block holds more than rows");
                RowOperation((ItemKind)(header & 7), header >> 3, fields);
                return;
            }
            var block = openBlock;
            openBlock = null;
            foreach (var feed in block.Filled) feed.StopFilling();
            EndRun();
            Steps.Enqueue(new Step { Kind = StepKind.Block, Subject = block });
            (Announced, isLive) = (block.Offset, true);
        }
    }
}
