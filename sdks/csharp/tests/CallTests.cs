using System.Threading;
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>The rules about calls that no conformance scenario reaches.</summary>
    internal static class CallTests
    {
        private static PendingCall<long, Denial> Transfer(FakeNode node, ulong label) =>
            node.Client.Call(Calls.Transfer, new Transfer { From = (uint)label }, label);

        private static void Limit(FakeNode node, uint? limit) =>
            node.Give(limit == null ? node.Message(ServerMessage.CallLimit).Bool(false) : node.Message(ServerMessage.CallLimit)
                .Bool(true).Varint(limit.Value));

        private static string Finished(FakeNode node) => string.Join(", ", node.Finished);

        public static void ACallBeyondTheLimitIsRefusedInItsOrderWithoutAnId()
        {
            var node = new FakeNode().Live();
            Limit(node, 1);
            Transfer(node, 1);
            Transfer(node, 2);
            node.Poll();
            Check.Equal(("1:5(010000)", ""), (node.TakeRequests(), Finished(node)));
            node.Commit(1, 0);
            Check.Equal(("", "1 7-1 Committed, 2 0-0 Refused Overloaded"), (node.TakeRequests(), Finished(node)));
        }

        public static void ACallThatWasSavedWithoutAnIdNeverRunsOnceTheLimitIsLifted()
        {
            var node = new FakeNode().Live();
            Limit(node, 1);
            Transfer(node, 1);
            Transfer(node, 2);
            byte[] save = node.Client.Save();
            Transfer(node, 3);
            Limit(node, null);
            Check.Equal("1:5(010000) 2:Cancelled 3:5(030000)", node.TakeRequests());
            var next = new FakeNode(new ClientOptions { Tables = Tables.All, Saved = save }).Live();
            Check.Equal("1:5(010000) 2:Cancelled", next.TakeRequests());
        }

        public static void ACallThatWasSavedBeforeTheWelcomeFinishesAsUnknown()
        {
            var first = new FakeNode();
            Transfer(first, 1);
            var node = new FakeNode(new ClientOptions { Tables = Tables.All, Saved = first.Client.Save() }).Live();
            Check.Equal("1:Cancelled", node.TakeRequests());
            node.Give(node.Outcome(1, OutcomeKind.Refused).Byte((int)Refusal.Cancelled).End());
            Check.Equal("1 0-0 Unknown", Finished(node));
        }

        public static void WhenTheWorldGoesBackPendingCallsAreUnknownAfterTheNewRows()
        {
            var node = new FakeNode().Live();
            Transfer(node, 1);
            node.Poll();
            node.Link.Give(node.Message(ServerMessage.Close).Count((int)EndReason.Unavailable).String(""));
            node.Poll();
            Transfer(node, 2);
            node.Poll();
            node.Offset = 1;
            node.Close(EndReason.OtherWorld);
            Check.Equal(("", 0UL), (Finished(node), node.Client.Cache.Offset));
            node.Live();
            Check.Equal("1:Cancelled 2:Cancelled", node.TakeRequests());
            for (ulong at = 1; at <= 2; at++) node.Give(node.Outcome(at, OutcomeKind.Refused).Count((int)Refusal.Cancelled).End());
            Check.Equal("1 7-1 Unknown; 2 7-2 Unknown", string.Join("; ", node.Finished));
        }

        public static void ACallIsSentInTheWorldsWiderTypesOrRefusedByIt()
        {
            var narrow = new CallDef<sbyte, sbyte, string>("add", Codec.Struct("",
                Codec.I8.Field("n", (ref sbyte it) => ref it)), Codec.I8, Codec.String);
            var wide = new Signature("add", new WireType(TypeKind.Struct, "", new[] { ("n", Codec.I64.Type) }), Codec.I64.Type,
                Codec.String.Type);
            var node = new FakeNode();
            var (fits, overflows) = (node.Client.Call(narrow, (sbyte)-1), node.Client.Call(narrow, (sbyte)100));
            Transfer(node, 3);
            node.Welcome(call: wide);
            node.Block(1, "account", Tables.Account.Row.Type, new Writer());
            node.Poll();
            Check.Equal($"1:5(01) 2:5(c801) 3:{uint.MaxValue}(030000)", node.TakeRequests());
            node.Commit(1, -100);
            node.Commit(2, 200);
            Check.Equal((-100, OutcomeKind.Undecodable, (ulong?)1), (fits.Result.Value, overflows.Result.Kind,
                overflows.Result.Offset));
        }

        public static void ACallWaitsForASchemaThatHasComeSinceTheLastPoll()
        {
            var node = new FakeNode().Live();
            node.Link.Give(node.Schema(Calls.Transfer.Signature, id: 6));
            Transfer(node, 0);
            node.Poll();
            Check.Equal("1:6(000000)", node.TakeRequests());
        }

        public static void AFlushSendsACallByASchemaThatHasComeSinceTheLastPoll()
        {
            foreach (ulong id in new ulong[] { 5, 6 })
            {
                var node = new FakeNode().Live();
                node.Link.Give(node.Schema(Calls.Transfer.Signature, id));
                Transfer(node, 0);
                node.Client.Flush();
                Check.Equal($"1:{id}(000000)", node.TakeRequests());
            }
        }

        public static void ACallIsSentByASchemaThatComesBehindAFullBacklog()
        {
            using var clock = new StoppedClock();
            var node = new FakeNode().Live();
            var (backlog, schema) = (new Writer().Varint(node.Offset), node.Schema(Calls.Transfer.Signature, id: 6));
            while (backlog.Length <= 1 << 20) backlog.Byte(2 << 3 | (int)ItemKind.Message).Count((int)ServerMessage.Term).Varint(1);
            var frames = new[] { backlog, schema, node.Message(ServerMessage.Found).Varint(0).Varint(0).Count(2).Bool(false).Varint(0) };
            var reader = new Thread(() => Array.ForEach(frames, node.Link.Give)) { IsBackground = true };
            reader.Start();
            while (!reader.Join(10) && (reader.ThreadState & ThreadState.WaitSleepJoin) == 0) { }
            Transfer(node, 0);
            node.Client.Flush();
            string sent = node.TakeRequests();
            node.Client.Dispose();
            Check.Equal("1:6(000000)", sent);
        }

        public static void ACallIsNotWrittenIntoALinkThatHasEnded()
        {
            var node = new FakeNode().Live();
            node.Link.Give(node.Message(ServerMessage.Close).Count((int)EndReason.Silent));
            Transfer(node, 0);
            node.Client.Flush();
            Check.Equal("", node.TakeRequests());
        }

        public static void ASavedCallIsNotMadeAgainInARestoredWorld()
        {
            var node = new FakeNode().Live();
            node.Client.Reconnect();
            node.Poll();
            Transfer(node, 1);
            node.Client.Save();
            node.Close(EndReason.OtherWorld);
            Check.Equal("1:Cancelled", node.Live().TakeRequests());
            node.Give(node.Outcome(1, OutcomeKind.Refused).Byte((int)Refusal.Cancelled).End());
            Check.Equal("1 7-1 Unknown", Finished(node));
        }

        public static void ACallThatARestorePutInDoubtKeepsItsIdThroughASave()
        {
            var first = new FakeNode().Live();
            first.Client.Reconnect();
            first.Poll();
            Transfer(first, 1);
            first.Client.Save();
            first.Close(EndReason.OtherWorld);
            var node = new FakeNode(new ClientOptions { Tables = Tables.All, Saved = first.Client.Save() }).Live();
            Check.Equal("1:Cancelled", node.TakeRequests());
            node.Give(node.Outcome(1, OutcomeKind.Refused).Byte((int)Refusal.Cancelled).End());
            Check.Equal("1 7-1 Unknown", Finished(node));
        }

        public static void AVariantThatTheWorldLacksIsNeitherSentNorRead()
        {
            WireType Prizes(params string[] names) => new WireType(TypeKind.Enum, "", names.Select(name => (name, Codec.Unit.Type)));
            WireType Takes(WireType prize) => new WireType(TypeKind.Struct, "", new[] { ("prize", prize) });
            var (ours, worlds) = (Prizes("Stick", "Crown"), Prizes("Stick"));
            var (takes, gives) = (Dynamic.CodecOf(Takes(ours)), Dynamic.CodecOf(ours));
            var choose = new CallDef<object, object, string>("choose", takes, gives, Codec.String);
            var node = new FakeNode();
            var stick = node.Client.Call(choose, takes.Decode(new byte[] { 0 }));
            node.Client.Call(choose, takes.Decode(new byte[] { 1 }));
            node.Welcome(call: new Signature("choose", Takes(worlds), worlds, Codec.String.Type));
            node.Block(1, "account", Tables.Account.Row.Type, new Writer());
            node.Poll();
            Check.Equal($"1:5(00) 2:{uint.MaxValue}(01)", node.TakeRequests());
            // A publish has added a variant meanwhile, and it need not be the crown. -1 is written as 1.
            node.Commit(1, -1);
            Check.Equal(OutcomeKind.Undecodable, stick.Result.Kind);
        }

        public static void ALookUpDoesNotReadTheResultOfAnotherCall()
        {
            var node = new FakeNode().Live();
            foreach (var (call, kind) in new[] { (5, OutcomeKind.Committed), (4, OutcomeKind.Undecodable) })
            {
                var found = node.Client.Lookup(new RequestId(3, 1), Calls.Transfer);
                node.Poll();
                node.Give(node.Message(ServerMessage.Found).Varint(3).Varint(1).Byte(0).Byte(0).Varint(1)
                    .Bytes(new byte[1]).Bool(true).Count(call).Varint(1));
                Check.Equal(kind, found.Result.Kind);
            }
        }

        public static void ARefusedTokenIsRenewedOnce()
        {
            int asked = 0;
            var node = new FakeNode(new ClientOptions { Token = "old", FreshToken = () => Task.FromResult($"new {++asked}") });
            var call = Transfer(node, 1);
            node.Close(EndReason.Unauthenticated, "expired");
            Check.Equal(("new 1", Status.Connecting, false), (node.Client.Token, node.Client.Status, call.IsDone));
            node.Close(EndReason.Unauthenticated, "expired");
            Check.Equal((1, EndReason.Unauthenticated), (asked, Check.Throws<ConnectionException>(() => call.GetResult()).Reason));
        }

        public static void OnlyATokensOwnIssuerAndSubjectNameItsPlayer()
        {
            string Jwt(string claims) => "e30." + Convert.ToBase64String(Reader.Utf8.GetBytes(claims.Replace('\'', '"')))
                .TrimEnd('=').Replace('+', '-').Replace('/', '_') + ".x";
            string ann = Jwt("{'iss':'a','sub':'änn???','exp':1}");
            Check.Equal(true, Tokens.IsSamePlayer(ann, Jwt("{ 'name': '{\\'', 'sub' : 'änn???', 'aud': ['x', 'y'], 'iss': 'a' }")));
            foreach (string other in new[]
            {
                Jwt("{'iss':'b','sub':'änn???'}"), Jwt("{'iss':'a','sub':'bob','act':{'sub':'änn???'}}"), "", "a.b.c", "a.====.c",
            }) Check.Equal(false, Tokens.IsSamePlayer(ann, other));
        }

        public static void TheRefusalOfATokenThatHasBeenReplacedAsksForNoOther()
        {
            var node = new FakeNode(new ClientOptions { Token = "ann's", FreshToken = () => Task.FromResult("ann's next") });
            node.Client.Token = "bob's";
            node.Close(EndReason.Unauthenticated, "expired");
            Check.Equal(("bob's", Status.Connecting), (node.Client.Token, node.Client.Status));
        }

        private static FakeNode Awaiting() =>
            new FakeNode(new ClientOptions { Tables = Tables.All, ManualAcknowledge = true }).WithoutHandler().Live();

        private static string SavedRequests(FakeNode node) =>
            new FakeNode(new ClientOptions { Tables = Tables.All, Saved = node.Client.Save() }).Live().TakeRequests();

        public static void AnOutcomeStaysInSavesUntilTheGameHasReadIt()
        {
            var node = Awaiting();
            var (first, second) = (Transfer(node, 1), Transfer(node, 2));
            node.Poll();
            node.Commit(1, 0);
            node.Commit(2, 0);
            second.GetResult();
            Check.Equal("1:5(010000)", SavedRequests(node));
            first.GetResult();
            Check.Equal("", SavedRequests(node));
        }

        public static void ACallThatWasOnItsWayAtASaveKeepsItsOutcomeUntilAnAcknowledgement()
        {
            var node = Awaiting();
            for (int made = 0; made < 257; made++) Transfer(node, 0);
            node.Poll();
            node.TakeRequests();
            node.Client.Save();
            node.Commit(1, 0);
            Check.Equal("", node.TakeRequests());
            node.Client.Acknowledge();
            node.Poll();
            Check.Equal("257:5(000000)", node.TakeRequests());
        }

        public static void ALabelledOutcomeThatWasCancelledTooLateOutlastsLaterCalls()
        {
            var node = Awaiting();
            var purchase = Transfer(node, 7);
            node.Poll();
            purchase.Cancel();
            var acknowledged = new System.Collections.Generic.List<ulong>();
            for (ulong sequence = 1; sequence <= 300; sequence++)
            {
                node.Commit(sequence, 0);
                node.Client.Acknowledge();
                Transfer(node, 0);
                node.Poll();
            }
            node.TakeRequests(acknowledged);
            Check.Equal((301, true), (acknowledged.Count, acknowledged.TrueForAll(through => through == 0)));
        }

        public static void AnInfiniteTimeoutNeverRunsOut()
        {
            int polls = 0;
            Check.Equal(true, new FakeNode().Live().Client.PollUntil(() => ++polls == 3, System.Threading.Timeout.InfiniteTimeSpan));
        }

        public static void ABusyClientAcknowledgesIfACallWaits()
        {
            var node = new FakeNode(new ClientOptions { Tables = Tables.All, SilenceMax = TimeSpan.FromHours(1) }).Live();
            _ = (Transfer(node, 1), Transfer(node, 2));
            node.Poll();
            node.Commit(1, 0);
            System.Threading.Thread.Sleep(1100);
            node.Client.Subscribe("SELECT * FROM account");
            node.Poll();
            Check.Equal(true, node.Link.Sent.Exists(sent => Hex.Format(sent) == "020201"));
        }

        public static void UnreadOutcomesAreAcknowledgedBeforeTheyGetCallsRefused()
        {
            var node = Awaiting();
            for (ulong sequence = 1; sequence <= 100; sequence++)
            {
                node.Link.Sent.Clear();
                Transfer(node, 0);
                node.Client.Save();
                node.Poll();
                var acknowledged = new List<ulong>();
                Check.Equal($"{sequence}", node.TakeRequests(acknowledged).Split(':')[0]);
                Check.Equal(sequence - Math.Min(sequence, 65), acknowledged.Single());
                node.Give(node.Outcome(sequence, OutcomeKind.Failed).Bytes(new byte[4096]).End());
                node.Client.Acknowledge();
            }
        }

        public static void UnreadOutcomesGetNoLaterCallsRefusedHoweverLargeTheirResults()
        {
            var (node, sizes) = (Awaiting(), new List<int>());
            foreach (var (calls, size) in Enumerable.Repeat((1, 2000), 120).Append((24, 16000)))
            {
                for (int call = 0; call < calls; call++) Transfer(node, 0);
                node.Client.Save();
                for (int total = sizes.Count + calls; sizes.Count < total;)
                {
                    node.Poll();
                    var acknowledged = new List<ulong>();
                    node.TakeRequests(acknowledged);
                    Check.Equal(true, acknowledged.Count > 0);
                    var frame = node.Frame();
                    foreach (ulong through in acknowledged)
                    {
                        Check.Equal(true, sizes.Skip((int)through).Sum() <= 512 << 10);
                        sizes.Add(size);
                        node.Outcome((ulong)sizes.Count, OutcomeKind.Failed, frame).Bytes(new byte[size]).End();
                    }
                    node.Give(frame);
                }
                node.Client.Acknowledge();
            }
        }

        public static void OnlyAnUnreadOutcomeWithALabelOutlasts256LaterCalls()
        {
            using var clock = new StoppedClock();
            foreach (ulong label in new ulong[] { 0, 1 })
            {
                var node = Awaiting();
                var first = Transfer(node, label);
                node.Client.Save();
                for (ulong sequence = 1; sequence <= 256; sequence++)
                {
                    node.Poll();
                    node.TakeRequests();
                    node.Commit(sequence, 0);
                    node.Client.Acknowledge();
                    Transfer(node, 0);
                }
                node.Poll();
                // With the label, a `Discard` of all but the first up to 66 comes before a request that acknowledges nothing.
                Check.Equal(true, Hex.Format(node.Link.Sent.Last()).StartsWith(label == 0 ? "0b01810201" : "04094201010b01810200"));
                first.GetResult();
                node.Client.Acknowledge();
                Transfer(node, 0);
                node.Poll();
                Check.Equal(true, Hex.Format(node.Link.Sent.Last()).StartsWith("0c0182028002"));
            }
        }

        public static void CodeAfterAnAwaitRunsInThePollAndSeesTheOutcome()
        {
            var node = new FakeNode().Live();
            long? left = null;
            async void Pay() => left = (await Transfer(node, 1)).Value;
            Pay();
            node.Poll();
            Check.Equal(null, left);
            node.Commit(1, 42);
            Check.Equal(42, left);
        }

        public static void AReconnectAfterACloseLogsOutFirst()
        {
            var node = new FakeNode().Live();
            node.Client.Close();
            node.Client.Reconnect();
            node.Poll();
            Check.Equal(((byte)ClientMessage.Goodbye, Status.Closing), (node.Link.Sent.Last().Last(), node.Client.Status));
            node.Close(EndReason.Silent);
            Check.Equal(Status.Connecting, node.Client.Status);
        }

        public static void ClosingBeforeTheRowsSaysGoodbye()
        {
            var node = new FakeNode();
            node.Welcome();
            node.Client.Close();
            node.Poll();
            Check.Equal(((byte)ClientMessage.Goodbye, Status.Closing), (node.Link.Sent.Last().Last(), node.Client.Status));
        }

        public static void ClosingBeforeTheWelcomeSaysGoodbye()
        {
            var node = new FakeNode();
            node.Client.Close();
            node.Poll();
            node.Welcome();
            Check.Equal(((byte)ClientMessage.Goodbye, Status.Closing), (node.Link.Sent.Last().Last(), node.Client.Status));
        }

        public static void DisposeSaysGoodbyeAndStopsAtOnce()
        {
            var node = new FakeNode().Live();
            var call = Transfer(node, 1);
            node.Client.Dispose();
            Check.Equal(((byte)ClientMessage.Goodbye, Status.Stopped, true),
                (node.Link.Sent.Last().Last(), node.Client.Status, call.Error != null));
        }

        public static void BadOptionsAreNamed()
        {
            string Refusal(ClientOptions options) => Check.Throws<ArgumentException>(() => new Client(options)).Message;
            Check.Equal("the list of nodes is empty", Refusal(new ClientOptions()));
            Check.Equal("bad node address `ftp://a`; write it like ws://HOST:PORT",
                Refusal(new ClientOptions { Nodes = new[] { "ftp://a" } }));
            Check.Equal(true, Refusal(new ClientOptions { Nodes = new[] { "a:1" }, Saved = new byte[40] })
                .StartsWith("`Saved` is not"));
        }
    }
}
