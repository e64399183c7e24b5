using System;
using System.Collections.Generic;
using System.Linq;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>The game's own handlers and codecs, when they throw or end the client.</summary>
    internal static class ThrowingTests
    {
        private const long Unlucky = 13;

        /// <summary>A codec that reads bytes with another throws the SDK's own exception.</summary>
        private static readonly Exception[] Errors = { new OverflowException("unlucky"), new DecodeException("unlucky") };

        private static Func<long, long> Throwing(Exception error) => gold => gold == Unlucky ? throw error : gold;

        private static TableDef<Account, uint> Accounts(Codec<long> gold) => new TableDef<Account, uint>(
            "account", Codec.U32, new[] { "id" }, Codec.U32.Field("id", (ref Account it) => ref it.Id),
            gold.Field("gold", (ref Account it) => ref it.Gold));

        private static Writer SetGold(Writer frame, int id, long gold) =>
            frame.Byte((int)ItemKind.Update).Count(id).Byte(0b10).Zigzag(gold);

        private static Writer Committed(Writer frame, long value) => frame.Byte(1 << 3 | (int)ItemKind.Committed).Zigzag(value);

        public static void EveryHandlerHasItsStepThoughAnEarlierOneThrows()
        {
            var (node, seen) = (new FakeNode().Live(new Account()), new List<string>());
            var call = node.Client.Call(Calls.Transfer, default);
            node.Poll();
            node.Client.Updated += _ => throw Errors[0];
            node.Client.Updated += _ => seen.Add("updated");
            node.Client.Finished += _ => throw Errors[0];
            node.Client.Finished += _ => seen.Add("finished");
            call.OnCompleted(() => throw Errors[0]);
            call.OnCompleted(() => seen.Add("completed"));
            var thrown = Check.Throws<AggregateException>(() => node.Give(Committed(node.Transaction(), 9)));
            Check.Equal((3, "updated finished completed"), (thrown.InnerExceptions.Count, string.Join(" ", seen)));
        }

        public static void AHandlerThatDisposesHasHadTheLastStep()
        {
            var (node, updates) = (new FakeNode().Live(new Account()), 0);
            node.Client.Updated += _ =>
            {
                updates++;
                node.Client.Dispose();
                Check.Equal(Status.Stopped, node.Client.Status);
                Check.Throws<InvalidOperationException>(() => node.Client.Call(Calls.Transfer, default));
            };
            node.Give(SetGold(node.Transaction(SetGold(node.Transaction(), 0, 2)), 0, 3));
            Check.Equal((1, 2UL, EndReason.Closed), (updates, node.Client.Cache.Offset, node.Client.StopReason.Reason));
        }

        public static void AResultWhoseCodecThrowsIsUndecodableAndItsChangesShow()
        {
            var node = new FakeNode().Live(new Account());
            var transfer = new CallDef<Transfer, long, Denial>("transfer", Calls.Transfer.Arguments,
                Codec.I64.Map(Throwing(Errors[0]), gold => gold), Calls.Transfer.Error);
            var call = node.Client.Call(transfer, default);
            node.Poll();
            node.Give(Committed(SetGold(node.Transaction(), 0, 40), Unlucky));
            Check.Equal((OutcomeKind.Undecodable, (ulong?)2, "unlucky"), (call.Result.Kind, call.Result.Offset, call.Result.Message));
            Check.Equal((40L, 1), (node.Client.Cache.Table(Tables.Account).Rows[0].Gold, node.Finished.Count));
        }

        public static void AColumnWhoseCodecThrowsStopsTheClientBeforeItsTransaction()
        {
            foreach (var error in Errors)
            {
                var table = Accounts(Codec.I64.Map(Throwing(error), gold => gold));
                var node = new FakeNode(new ClientOptions { Tables = new[] { table } }).Live(new Account(), new Account { Id = 1 });
                var call = node.Client.Call(Calls.Transfer, default);
                node.Give(SetGold(SetGold(node.Transaction(), 0, 5), 1, Unlucky));
                Check.Equal("Incompatible: a value of `account.gold` does not fit: unlucky", call.Error?.Message);
                Check.Equal(error, node.Client.StopReason.InnerException);
                Check.Equal((1UL, 0L), (node.Client.Cache.Offset, node.Client.Cache.Table(table).Rows.Sum(it => it.Gold)));
            }
        }

        public static void ASnapshotShowsWholeThoughItsRowCanNeverBeWrittenBack()
        {
            var table = Accounts(Codec.I64.Map(gold => gold, Throwing(Errors[0])));
            var node = new FakeNode(new ClientOptions { Tables = new[] { table } }).Live(new Account());
            var (cached, changes) = (node.Client.Cache.Table(table), new List<int>());
            node.Client.Updated += _ => changes.Add(cached.Changes.Count);
            foreach (var (offset, gold) in new[] { (2UL, Unlucky), (3UL, Unlucky), (4UL, 5L) })
            {
                var rows = FakeNode.Inserts(Tables.Account.Row, new[] { new Account { Gold = gold } });
                node.Block(offset, "account", Tables.Account.Row.Type, rows);
                node.Poll();
                Check.Equal((Status.Live, offset, gold), (node.Client.Status, node.Client.Cache.Offset, cached.Rows.Single().Gold));
            }
            Check.Equal("1 0 1", string.Join(" ", changes));
        }

        public static void ACodecThatThrowsWhileRowsAreComparedStopsTheClientBeforeTheSnapshot()
        {
            // A way back that throws as its row is read is not used again.
            bool isRead = false;
            var table = Accounts(Codec.I64.Map(gold => gold, gold => isRead ? Throwing(Errors[0])(gold) : gold));
            var node = new FakeNode(new ClientOptions { Tables = new[] { table } }).Live(new Account());
            var rows = FakeNode.Inserts(Tables.Account.Row, new[] { new Account { Gold = Unlucky } });
            node.Block(2, "account", Tables.Account.Row.Type, rows);
            isRead = true;
            node.Poll();
            Check.Equal((EndReason.Incompatible, Errors[0]), (node.Client.StopReason.Reason, node.Client.StopReason.InnerException));
            Check.Equal((1UL, 0L), (node.Client.Cache.Offset, node.Client.Cache.Table(table).Rows[0].Gold));
        }

        public static void AOneOffQueryWhoseCodecThrowsFailsAlone()
        {
            var (node, table) = (new FakeNode().Live(), Accounts(Codec.I64.Map(Throwing(Errors[0]), gold => gold)));
            var (first, second) = (node.Client.Query(table, "a"), node.Client.Query(table, "b"));
            node.Poll();
            foreach (var (ticket, gold) in new[] { (0, Unlucky), (1, 5L) })
            {
                var frame = node.Message(ServerMessage.Rows).Count(ticket).Bool(false).Varint(1).Count(0).String("account").Byte(0);
                frame.List(table.Row.Type.Fields, field => field.Type.Write(frame.String(field.Name))).Count(1).Count(0);
                node.Give(frame.Count(1).Bytes(new Writer().Varint(0).Zigzag(gold).ToArray()));
            }
            Check.Equal((Errors[0], 5L, Status.Live), (first.Error.InnerException, second.Result.Rows[0].Gold, node.Client.Status));
        }
    }
}
