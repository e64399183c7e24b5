using System;
using System.Linq;

namespace Worldkeep.Tests
{
    internal static class QueryTests
    {
        private static Query OfSize(int bytes) => new string('a', bytes);

        private static void RefuseChange(FakeNode node) =>
            node.Give(node.Message(ServerMessage.ChangeRefused).Bool(false).Byte(0).String("bad"));

        private static int BytesSent(FakeNode node) => node.Link.Sent.Sum(message => message.Length);

        public static void NoMoreBytesAreUnansweredThanANodeLetsWait()
        {
            var node = new FakeNode().Live();
            for (int count = 0; count < 8; count++)
            {
                node.Client.ReplaceQuery(0, OfSize(100_000));
                node.Client.Query(OfSize(100_000));
            }
            node.Poll();
            Check.Equal(10, BytesSent(node) / 100_000);
            RefuseChange(node);
            Check.Equal(11, BytesSent(node) / 100_000);
        }

        /// <summary>The world has the event table `Hit`.</summary>
        private static FakeNode WithEventTable(FakeNode node = null)
        {
            node ??= new FakeNode().Live();
            var table = node.Message(ServerMessage.Schema).Varint(2).Count(1).Varint(1).String("Hit").Byte(1);
            // It has no columns, key or indexes, and is public. There are no calls.
            node.Give(table.Count(0).Count(0).Count(0).Byte(1).Count(0));
            return node;
        }

        private static FakeNode WithNoRoomForChanges()
        {
            var node = WithEventTable();
            for (int count = 0; count < 512; count++) node.Client.ReplaceQuery(0, "a");
            node.Poll();
            node.Link.Sent.Clear();
            return node;
        }

        public static void ACallWaitsBehindAChangeOnEventsThatTheNodeHasNoRoomFor()
        {
            var node = WithNoRoomForChanges();
            node.Client.ReplaceQuery(0, "SELECT * FROM hiT");
            node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
            node.Client.ReplaceQuery(0, "a");
            node.Poll();
            Check.Equal(0, BytesSent(node));
            RefuseChange(node);
            // The change ends with its text and two zeros, and the request follows after its length.
            var afterChange = node.Link.Sent.Single().SkipWhile(it => it != 'h').Skip("hiT".Length + 3);
            Check.Equal((byte)ClientMessage.Request, afterChange.First());
        }

        public static void ACallWaitsBehindAChangeOnEventsThatTheNodeHasNoBytesFor()
        {
            var node = WithEventTable();
            for (int count = 0; count < 6; count++) node.Client.ReplaceQuery(0, "hit " + OfSize(100_000).Text);
            node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
            node.Poll();
            // Whatever follows a change is in the same message, and a change ends with its text and two zeros.
            bool EndsWithChange() => node.Link.Sent.Last() is var last && last[last.Length - 3] == 'a';
            Check.Equal((5, true), (BytesSent(node) / 100_000, EndsWithChange()));
            RefuseChange(node);
            Check.Equal((6, false), (BytesSent(node) / 100_000, EndsWithChange()));
        }

        public static void ACallWaitsForNoChangeOnRowsAndForNoLaterOne()
        {
            var node = WithNoRoomForChanges();
            node.Client.ReplaceQuery(0, "SELECT * FROM hit_box");
            node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
            node.Client.ReplaceQuery(0, "SELECT * FROM hit");
            node.Poll();
            Check.Equal(true, node.TakeRequests().StartsWith("1:"));
        }

        public static void AChangeOnEventsThatACallMayHaveOvertakenAcrossACutLacksEvents()
        {
            var cases = new[]
            {
                ("hit", "later", true), ("hit", "none", false), ("hit", "earlier", false), ("hero", "later", false),
            };
            foreach (var (table, call, isMarked) in cases)
            {
                var node = WithEventTable();
                if (call == "earlier") node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
                node.Client.ReplaceQuery(0, $"SELECT * FROM {table}");
                if (call == "later") node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
                node.Poll();
                node.Close(EndReason.Silent);
                node.Client.ReplaceQuery(0, "SELECT id FROM hit");
                node.Live();
                string marks = "";
                node.Client.Updated += update => marks += update.LacksEvents;
                node.Block(1, "account", Bindings.Tables.Account.Row.Type, new Writer(), isSnapshot: false);
                node.Poll();
                Check.Equal($"{isMarked}", marks);
            }
        }

        public static void AChangeOnEventsThatOnlyTheNextSchemaHasLacksEventsAfterACut()
        {
            var node = new FakeNode().Live();
            node.Client.ReplaceQuery(0, "SELECT * FROM hit");
            node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
            node.Poll();
            node.Close(EndReason.Silent);
            node.Client.ReplaceQuery(0, "SELECT id FROM hit");
            WithEventTable(node.Live());
            string marks = "";
            node.Client.Updated += update => marks += update.LacksEvents;
            node.Block(1, "account", Bindings.Tables.Account.Row.Type, new Writer(), isSnapshot: false);
            node.Poll();
            Check.Equal("True", marks);
        }

        public static void AChangeOnEventsInAHelloThatGotNoSnapshotLacksEvents()
        {
            foreach (string table in new[] { "hit", "hero" })
            {
                var node = new FakeNode();
                node.Client.ReplaceQuery(0, $"SELECT * FROM {table}");
                // The first Hello had left before the change.
                node.Close(EndReason.Silent);
                node.Close(EndReason.Silent);
                string marks = "";
                node.Client.Updated += update => marks += update.LacksEvents;
                node.Welcome();
                WithEventTable(node).Block(1, "account", Bindings.Tables.Account.Row.Type, new Writer());
                node.Poll();
                Check.Equal($"{table == "hit"}", marks);
            }
        }

        public static void ChangesThatCountedOnARefusedDropStayOutOfTheHello()
        {
            var node = new FakeNode().Live();
            var first = node.Client.Subscribe(OfSize(150_000));
            node.Poll();
            node.Block(1, "account", Bindings.Tables.Account.Row.Type, new Writer(), isSnapshot: false);
            node.Poll();
            node.Client.Unsubscribe(first.Result);
            node.Client.Subscribe(OfSize(150_000));
            node.Poll();
            RefuseChange(node);
            node.Close(EndReason.StreamGone);
            Check.Equal(1, BytesSent(node) / 150_000);
        }

        public static void AParameterThatANodeCouldNotDecodeIsRefused()
        {
            Query Nested(int depth) => new Query("a").Bind("list", Enumerable.Range(0, depth).Aggregate(Codec.Bool,
                (inner, _) => Codec.List(inner).Map(list => list[0], flag => new[] { flag })), true);
            Nested(32);
            Check.Throws<ArgumentException>(() => Nested(33));
        }
    }
}
