using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>Clients whose world has lost commits or outcomes, and tokens and links that may mislead them.</summary>
    internal static class RecoveryTests
    {
        private sealed class ScriptedSocket : IPolledSocket
        {
            public readonly Queue<byte[]> Frames = new();
            public readonly List<byte[]> Sent = new();

            public PolledSocketState State => PolledSocketState.Open;

            public bool TryReceive(out ArraySegment<byte> message)
            {
                message = Frames.Count > 0 ? new ArraySegment<byte>(Frames.Dequeue()) : default;
                return message.Array != null;
            }

            public void Send(ArraySegment<byte> message) => Sent.Add(message.Array.Take(message.Count).ToArray());

            public void Close() { }
        }

        private static Writer ForgettingWelcome(FakeNode node) =>
            node.Message(ServerMessage.Welcome).Varint(0).Raw(new byte[32]).Varint(FakeNode.Stream).Varint(2).Varint(1)
                .Bool(false).Varint(2).Count(0).Varint(1).Zigzag(0).Varint(0).Count(0);

        public static void RowsOfAnErasedHistoryGoAtOnce()
        {
            var node = new FakeNode().Live(new Account { Id = 1 });
            node.Close(EndReason.OtherWorld);
            Check.Equal((0UL, 0), (node.Client.Cache.Offset, node.Client.Cache.Table(Tables.Account).Rows.Count));
        }

        public static void AnAnswerThatIsAheadOfTheCacheCountsAsSeen()
        {
            var (node, level) = (new FakeNode().Live(), new FakeNode().Live());
            node.Client.Query(Tables.Account, "SELECT * FROM account");
            node.Poll();
            var shape = node.Message(ServerMessage.Rows).Varint(0).Bool(false).Varint(15).Count(0).String("account").Byte(0);
            node.Give(shape.List(Tables.Account.Row.Type.Members, it => it.Write(shape)).Count(1).Count(0).Count(0).Count(0));
            level.Give(level.Message(ServerMessage.Progress).Varint(15));
            Check.Equal(Hex.Format(level.Client.Save()), Hex.Format(node.Client.Save()));
        }

        public static void ACallWhoseOutcomeIsGoneFinishesAfterItsRows()
        {
            var node = new FakeNode().Live();
            node.Client.Call(Calls.Transfer, new Transfer());
            node.Close(EndReason.Lagging);
            for (int count = 0; count < 2; count++)
            {
                node.Give(ForgettingWelcome(node));
                Check.Equal(0, node.Finished.Count);
                node.Poll();
                node.Offset = 0;
            }
            node.Block(2, "account", Tables.Account.Row.Type, new Writer());
            node.Poll();
            Check.Equal(1, node.Finished.Count);
        }

        public static void ACallThatIsAheadOfItsStreamGivesTheStreamUp()
        {
            var node = new FakeNode();
            node.Welcome(nextSequence: 2);
            node.Client.Call(Calls.Transfer, new Transfer());
            var next = new FakeNode(new ClientOptions { Saved = node.Client.Save() });
            var link = next.Link;
            next.Give(next.Message(ServerMessage.Welcome).Varint(0).Raw(new byte[32]).Varint(FakeNode.Stream).Varint(1).Raw(new byte[8]));
            Check.Equal(false, next.Link == link);
        }

        /// <summary>Only the sign-in's age, one varint, follows it in a Hello.</summary>
        private static byte SignInTimeOf(byte[] hello) => Enumerable.Reverse(hello).Where(it => it < 0x80).ElementAt(1);

        public static void AClientWhoseStreamHasExpiredDoesNotSignInAgain()
        {
            var node = new FakeNode { Features = Wire.SignInsFeature, SignedInAt = 77 }.Live();
            node.Close(EndReason.StreamGone);
            Check.Equal((byte)77, SignInTimeOf(node.Link.Sent[0]));
        }

        public static void AClientThatLeavesASharedStreamDoesNotSignInAgain()
        {
            var node = new FakeNode { Features = Wire.SignInsFeature, SignedInAt = 77 }.Live();
            node.Close(EndReason.Superseded);
            node.Close(EndReason.Superseded);
            Check.Equal((byte)77, SignInTimeOf(node.Link.Sent[0]));
        }

        public static void ASignInOutlastsARestore()
        {
            var node = new FakeNode { Features = Wire.SignInsFeature, SignedInAt = 77 }.Live();
            node.Close(EndReason.OtherWorld);
            Check.Equal((byte)77, SignInTimeOf(node.Link.Sent[0]));
        }

        public static void ASwitchOfPlayersDuringAHelloIsANewSignIn()
        {
            var node = new FakeNode { Features = Wire.SignInsFeature, SignedInAt = ulong.MaxValue };
            node.Client.Token = "another player's";
            node.Live().Close(EndReason.StreamGone);
            Check.Equal(false, BitConverter.ToString(node.Link.Sent[0]).Contains("FF-FF-FF-FF-FF-FF-01"));
        }

        public static void OnlyTheMeaningOfATokensIssuerAndSubjectCounts()
        {
            static string Token(string claims) => $"h.{Convert.ToBase64String(Encoding.UTF8.GetBytes(claims.Replace('\'', '"')))}.s";
            string plain = Token("{'iss':'https://accounts.google.com','sub':'a+b/'}");
            Check.Equal(true, Tokens.IsSamePlayer(plain, Token(@"{'sub':'a\u002Bb\/','n':'\ud83d\'','iss':'accounts.google.com'}")));
            Check.Equal(false, Tokens.IsSamePlayer(plain, Token("{'iss':'accounts.google.com','sub':'a'}")));
        }

        public static void APolledLinkDecodesPastItsBudgetOnlyForACallThatItsSchemaLacks()
        {
            foreach (bool isKnown in new[] { false, true })
            {
                var (socket, recorder) = (new ScriptedSocket(), new FakeNode());
                recorder.Rewrite = frame =>
                {
                    socket.Frames.Enqueue(frame.ToArray());
                    return frame;
                };
                var client = new Client(new ClientOptions
                {
                    Nodes = new[] { "node" }, Tables = Tables.All, SilenceMax = TimeSpan.FromHours(1), OpenSocket = _ => socket,
                });
                while (socket.Sent.Count == 0) client.Poll(TimeSpan.FromHours(1));
                recorder.Welcome(call: isKnown ? Calls.Transfer.Signature : Calls.Remove.Signature);
                recorder.Block(1, "account", Tables.Account.Row.Type, new Writer());
                while (client.Status != Status.Live) client.Poll(TimeSpan.FromHours(1));
                var rows = Enumerable.Range(0, 10_000).Select(id => new Account { Id = (uint)id });
                recorder.Give(recorder.Transaction().Raw(FakeNode.Inserts(Tables.Account.Row, rows)));
                recorder.Give(recorder.Schema(Calls.Transfer.Signature, id: 6));
                client.Call(Calls.Transfer, new Transfer());
                client.Flush();
                recorder.Link.Sent.AddRange(socket.Sent);
                Check.Equal(isKnown ? "1:5(000000)" : "1:6(000000)", recorder.TakeRequests());
            }
        }

        public static void APolledLinkAsksForShortPartsAndDecodesASnapshotInSteps()
        {
            var (socket, recorder) = (new ScriptedSocket(), new FakeNode());
            recorder.Rewrite = frame =>
            {
                socket.Frames.Enqueue(frame.ToArray());
                return frame;
            };
            recorder.Live(Enumerable.Range(0, 10_000).Select(id => new Account { Id = (uint)id }).ToArray());
            FrameDecoder used = null;
            var options = new ClientOptions { Nodes = new[] { "node" }, Tables = Tables.All, SilenceMax = TimeSpan.FromHours(1) };
            options.OpenLink = (_, _, decoder, arrival) => new PolledLink(() => socket, used = decoder, arrival);
            var client = new Client(options);
            int pauses = 0;
            while (client.Status != Status.Live)
            {
                client.Poll(TimeSpan.Zero);
                if (used.IsPaused) pauses++;
            }
            Check.Equal(true, pauses > 10);
            Check.Equal((1, 10_000), (socket.Sent[0][2] & 1, client.Cache.Table(Tables.Account).Rows.Count));
        }
    }
}
