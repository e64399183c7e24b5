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

        public static void ACallWaitsBehindAChangeThatTheNodeHasNoRoomFor()
        {
            var node = new FakeNode().Live();
            for (int count = 0; count < 6; count++) node.Client.ReplaceQuery(0, OfSize(100_000));
            node.Client.Call(Bindings.Calls.Transfer, new Bindings.Transfer());
            node.Poll();
            // Whatever follows a change is in the same message, and a change ends with its text and no parameters.
            bool EndsWithChange() => node.Link.Sent[node.Link.Sent.Count - 1] is var last && last[last.Length - 2] == 'a';
            Check.Equal(true, EndsWithChange());
            RefuseChange(node);
            Check.Equal(6, BytesSent(node) / 100_000);
            Check.Equal(false, EndsWithChange());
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
