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
    }

    /// <summary>Turns one connection's frames into steps, off the game's thread. It knows nothing of the cached rows.</summary>
    internal sealed class FrameDecoder
    {
        /// <summary>Added to the table of an update that has a splice for its patch.</summary>
        private const ulong Spliced = 1 << 16;
        private const int RowsPerStep = 128;

        public readonly ConcurrentQueue<Step> Steps = new ConcurrentQueue<Step>();
        /// <summary>The offset that the next frame must continue from. The session sets it before its Hello.</summary>
        public ulong Announced;
        /// <summary>The last that this connection has brought. Its step may still be waiting.</summary>
        public volatile Catalog NewestCatalog;
        private readonly Cache cache;
        private Dictionary<ulong, TableFeed> feeds = new Dictionary<ulong, TableFeed>();
        private bool isWelcomed, isLive;
        /// <summary>The operations that have no step yet.</summary>
        private (TableFeed Feed, int Count) run;
        /// <summary>Set while a transaction is open.</summary>
        private byte[] tag;
        private Block block;
        private Writer pieces, parts;

        public FrameDecoder(Cache cache) => this.cache = cache;

        /// <summary>Once it has thrown, it must be given no more.</summary>
        public void Decode(Reader frame)
        {
            ulong from = frame.Varint();
            if (from != Announced)
            {
                // A node that could not read the Hello does not know its offset, and may still say why.
                bool isClose = frame.Left > 2 && frame.Byte() == (int)ItemKind.Message && frame.Byte() == (int)ServerMessage.Close;
                if (isClose) throw Ending.Read(frame);
                throw Ending.Broken($"a frame continues from offset {from}, but the last was {Announced}");
            }
            while (frame.Left > 0) Item(frame);
            EndTransaction(null);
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
            if (kind == ItemKind.Message) Message(reader, isInParts: false);
            else if (!isWelcomed) throw Ending.Broken("the Welcome is missing");
            else if (kind == ItemKind.Outcome)
                Steps.Enqueue(new Step { Kind = StepKind.Outcome, Number = argument, Subject = WireOutcome.Read(reader) });
            else
            {
                ulong offset = Announced + reader.Varint();
                if (offset <= Announced || !isLive || block != null) throw Ending.Broken("a transaction is out of order");
                (Announced, tag) = (offset, reader.Raw(Length(argument)));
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
            Steps.Enqueue(new Step { Kind = StepKind.Transaction, Number = Announced, Subject = own, Tag = tag });
            tag = null;
        }

        private void Message(Reader reader, bool isInParts)
        {
            var message = (ServerMessage)reader.Variant((int)ServerMessage.CallLimit + 1);
            if (message == ServerMessage.Close) throw Ending.Read(reader);
            if (message == ServerMessage.ExtendedWelcome == isWelcomed) throw Ending.Broken("the Welcome is missing or repeated");
            isWelcomed = true;
            switch (message)
            {
                case ServerMessage.Progress: Progress(reader.Varint()); break;
                case ServerMessage.BlockStart:
                    if (block != null) throw Ending.Broken("a block starts inside a block");
                    (block, pieces) = (new Block(reader), new Writer());
                    break;
                case ServerMessage.Piece:
                    int before = pieces?.Length ?? throw Ending.Broken("a piece is outside a block");
                    Append(pieces, reader);
                    block.HasAllEvents |= pieces.Length == before;
                    break;
                case ServerMessage.BlockEnd: EndBlock(); break;
                case ServerMessage.Part when !isInParts:
                    Append(parts ??= new Writer(), reader);
                    if (!reader.Bool()) break;
                    Message(new Reader().Over(parts), isInParts: true);
                    parts = null;
                    break;
                default: Then(ActionFor(message, reader)); break;
            }
        }

        private Action<Session> ActionFor(ServerMessage message, Reader reader)
        {
            switch (message)
            {
                case ServerMessage.ExtendedWelcome:
                    var welcome = new Welcome(reader);
                    // A Welcome numbers the calls, and a handler's save then fixes their types. So its schema goes first.
                    if (SkipToSchema(reader)) Then(ActionFor(ServerMessage.Schema, reader));
                    return session => session.Welcomed(welcome);
                case ServerMessage.Schema:
                    var catalog = NewestCatalog = new Catalog(reader);
                    return session => session.Requests.Catalog = catalog;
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
                    return session => session.Questions.Answer(rows);
                case ServerMessage.ExtendedFound:
                    var found = new FoundAnswer(reader);
                    return session => session.Questions.Answer(found);
                case ServerMessage.Term:
                    ulong term = reader.Varint();
                    return session => session.EnterTerm(term);
                case ServerMessage.QueriesSuspended:
                    var leftOut = reader.List(QueryException.Read);
                    return session => session.Subscriptions.ExpectSnapshotWithout(leftOut);
                case ServerMessage.QueryRestored:
                    uint query = reader.U32();
                    return session => session.Subscriptions.ExpectRowsOf(query);
                case ServerMessage.CallLimit:
                    uint? limit = reader.Bool() ? reader.U32() : (uint?)null;
                    return session => session.Requests.SetLimit(limit);
                default: throw Ending.Broken($"{message} is out of place");
            }
        }

        /// <summary>Reads nothing unless the next item is a schema.</summary>
        private static bool SkipToSchema(Reader reader)
        {
            int start = reader.Position;
            if (reader.Left > 2 && reader.Byte() == (int)ItemKind.Message && reader.Byte() == (int)ServerMessage.Schema) return true;
            reader.Position = start;
            return false;
        }

        private static void Append(Writer whole, Reader reader)
        {
            if (whole.Length > Wire.FrameBytesMax) throw Ending.Broken("a block or a message in parts is too large");
            whole.Raw(reader, reader.Length());
        }

        private void Progress(ulong offset)
        {
            if (offset < Announced) throw Ending.Broken("the offset went back");
            Announced = offset;
            // Even one that moves nothing shows that the node is there.
            Steps.Enqueue(new Step { Kind = StepKind.Progress, Number = isLive && block == null ? offset : 0 });
        }

        /// <summary>Returns the feeds that are new.</summary>
        private TableFeed[] UseShapes(Shape[] shapes, bool keepsRows)
        {
            var old = feeds;
            feeds = new Dictionary<ulong, TableFeed>();
            foreach (var shape in shapes)
            {
                bool isKept = old.TryGetValue((ulong)shape.Id, out var feed) && keepsRows && shape.IsSameAs(feed.Shape);
                feeds[(ulong)shape.Id] = isKept ? feed : cache.NewFeed(shape);
            }
            return feeds.Values.Except(old.Values).ToArray();
        }

        private void EndBlock()
        {
            if (block == null || !(isLive || block.IsSnapshot)) throw Ending.Broken("a block is out of order");
            block.Filled = UseShapes(block.Shapes, keepsRows: !block.IsSnapshot);
            foreach (var feed in block.Filled) feed.StartFilling();
            for (var reader = new Reader().Over(pieces); reader.Left > 0;)
            {
                ulong header = reader.Varint();
                if (!IsRowOperation((ItemKind)(header & 7))) throw Ending.Broken("a block holds more than rows");
                RowOperation((ItemKind)(header & 7), header >> 3, reader);
            }
            foreach (var feed in block.Filled) feed.StopFilling();
            EndRun();
            Steps.Enqueue(new Step { Kind = StepKind.Block, Subject = block });
            (Announced, isLive, block, pieces) = (block.Offset, true, null, null);
        }
    }
}
