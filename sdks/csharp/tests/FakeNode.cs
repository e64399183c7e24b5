using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>A client whose node the test plays, with no socket.</summary>
    internal sealed class FakeNode
    {
        internal sealed class FakeLink : Link
        {
            public readonly List<byte[]> Sent = new List<byte[]>();

            public FakeLink(FrameDecoder decoder, ManualResetEventSlim arrival) : base(decoder, arrival) => Opened(0);

            public override void Send(byte[] bytes, int count) => Sent.Add(bytes.Take(count).ToArray());

            public void Give(Writer frame) => Decode(frame.Buffer, 0, frame.Length);
        }

        public const ulong Stream = 7;

        public readonly Client Client;
        public readonly List<string> Finished = new List<string>();
        public FakeLink Link;
        /// <summary>The offset that the next frame continues from.</summary>
        public ulong Offset;
        public ulong Features, Build, SignedInAt, LastMark;
        /// <summary>What the last request had after its call's arguments.</summary>
        public string LastEnding;
        /// <summary>Changes each frame that the node itself gives.</summary>
        public Func<Writer, Writer> Rewrite = frame => frame;

        /// <param name="fakedLinks">If set, the options keep their nodes and periods, and open the later links themselves.</param>
        public FakeNode(ClientOptions options = null, int? fakedLinks = null)
        {
            options ??= new ClientOptions { Tables = Tables.All };
            var openOther = options.OpenLink;
            if (fakedLinks == null)
                (options.Nodes, options.SilenceMax, options.RetryDelayMax) =
                    (new[] { "node" }, TimeSpan.FromHours(1), TimeSpan.Zero);
            options.OpenLink = (dial, given, decoder, arrival) =>
                fakedLinks-- <= 0 ? openOther(dial, given, decoder, arrival) : Link = new FakeLink(decoder, arrival);
            Client = new Client(options);
            Client.Finished += Note;
            Poll();
        }

        private void Note(Outcome outcome) => Finished.Add($"{outcome.Label} {outcome.Request} {outcome}");

        public FakeNode WithoutHandler()
        {
            Client.Finished -= Note;
            return this;
        }

        public void Poll() => Client.Poll(TimeSpan.FromHours(1));

        public Writer Frame() => new Writer().Varint(Offset);

        /// <summary>Its length is 0, so it takes the rest of the frame.</summary>
        public Writer Message(ServerMessage message) => Frame().Byte((int)ItemKind.Message).Count((int)message);

        public void Give(Writer frame)
        {
            Link.Give(Rewrite(frame));
            Poll();
        }

        /// <summary>Ends the connection, and lets the client greet on the next one.</summary>
        public void Close(EndReason reason, string detail = null)
        {
            var frame = Message(ServerMessage.Close).Count((int)reason);
            Give(detail == null ? frame : frame.String(detail));
            Poll();
            Offset = Link.Decoder.Announced;
        }

        /// <summary>A Welcome and a schema whose only call is `transfer`.</summary>
        public void Welcome(ulong stream = Stream, ulong nextSequence = 1, Signature call = null, params ulong[] marks)
        {
            Give(Message(ServerMessage.Welcome).Varint(Features).Raw(new byte[32]).Varint(stream).Varint(nextSequence).Varint(0)
                .Bool(false).Varint(1).Raw(Codec.List(Codec.U64).Encode(marks)).Varint(1).Zigzag(0).Varint(Build).Count(0).Varint(SignedInAt));
            Give(Schema(call ?? Calls.Transfer.Signature, id: 5));
        }

        public Writer Schema(Signature call, ulong id)
        {
            var schema = Fields(Message(ServerMessage.Schema).Varint(1).Count(0).Count(1).Varint(id).String(call.Name),
                call.Arguments);
            call.Value.Write(schema);
            call.Error.Write(schema);
            return schema.Byte(0);
        }

        /// <summary>Of one table, whose id is 0 and whose first column is its key. The client is not polled.</summary>
        public void Block(ulong offset, string table, WireType row, Writer operations, bool isSnapshot = true)
        {
            var frame = Message(ServerMessage.Block).Varint(offset).Varint(5).Bool(isSnapshot).Bool(false);
            Fields(frame.Count(1).Count(0).String(table).Byte(0), row).Count(1).Count(0).Count(operations.Length).Raw(operations);
            for (var left = new Reader().Over(Rewrite(frame)); left.Left > 0;)
                Link.Give(new Writer().Byte(left.Left > 1000 ? 0x81 : 0x82).Byte(0).Raw(left, Math.Min(left.Left, 1000)));
            Offset = offset;
        }

        public FakeNode Live(params Account[] accounts)
        {
            Welcome();
            Block(1, "account", Tables.Account.Row.Type, Inserts(Tables.Account.Row, accounts));
            Poll();
            return this;
        }

        public static Writer Inserts<T>(Codec<T> codec, IEnumerable<T> rows) =>
            rows.Aggregate(new Writer(), (writer, row) => writer.Byte((int)ItemKind.Insert).Raw(codec.Encode(row)));

        /// <summary>Starts the next transaction, in a new frame unless one is given.</summary>
        public Writer Transaction(Writer frame = null)
        {
            frame ??= Frame();
            Offset++;
            return frame.Byte((int)ItemKind.Transaction).Varint(1).Varint(16);
        }

        public void Commit(ulong sequence, long value) =>
            Give(Outcome(sequence, OutcomeKind.Committed).Varint(Offset).Bytes(Codec.I64.Encode(value)).End());

        /// <summary>Starts an outcome, in a new frame unless one is given. `End` must follow its fields.</summary>
        public Writer Outcome(ulong sequence, OutcomeKind kind, Writer frame = null) =>
            (frame ?? Frame()).Varint(sequence << 3 | (int)ItemKind.Outcome).StartSized().Count((int)kind);

        /// <summary>The requests that this connection has brought since the last look, as their numbers and actions.</summary>
        public string TakeRequests(List<ulong> acknowledged = null)
        {
            var requests = new List<string>();
            foreach (var messages in Link.Sent.Select(bytes => new Reader(bytes)))
            {
                while (messages.Left > 0)
                {
                    var reader = new Reader(messages.Bytes());
                    // Only a Hello starts with 0, and it comes alone.
                    if (reader.Left == 0) break;
                    if ((ClientMessage)reader.Int() != ClientMessage.Request) continue;
                    var (sequence, through) = (reader.Varint(), reader.Varint());
                    LastMark = reader.Bool() ? reader.Varint() : 1;
                    var (action, id) = ((RequestAction)reader.Int(), reader.U32());
                    acknowledged?.Add(through);
                    requests.Add(action != RequestAction.Refuse ? $"{sequence}:{id}({Hex.Format(reader.Bytes())})" : $"{sequence}:{(Refusal)id}");
                    LastEnding = Hex.Format(reader.Raw(reader.Left));
                }
            }
            Link.Sent.Clear();
            return string.Join(" ", requests);
        }

        private static Writer Fields(Writer writer, WireType row) =>
            writer.List(row.Members, member => member.Write(writer));
    }
}
