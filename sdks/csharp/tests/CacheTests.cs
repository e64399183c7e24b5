using System;
using System.Collections.Generic;
using System.Linq;
using Bindings;

namespace Worldkeep.Tests
{
    internal static class CacheTests
    {
        private const int Gold = 0b10;

        private static Account[] Accounts(int count) =>
            Enumerable.Range(0, count).Select(at => new Account { Id = (uint)at, Gold = 1 }).ToArray();

        private static long TotalGold(FakeNode node) => node.Client.Cache.Table(Tables.Account).Rows.Sum(account => account.Gold);

        private static Writer SetGold(Writer frame, int id, long gold) =>
            frame.Byte((int)ItemKind.Update).Count(id).Byte(Gold).Zigzag(gold);

        private static WireType AccountWith(params (string, WireType)[] columns) => new WireType(TypeKind.Struct, "", columns);

        /// <summary>
        /// Returns how many polls without a budget it takes. The cache must show nothing of the update until the last.
        /// </summary>
        private static int PollsToApply(FakeNode node)
        {
            var (before, polls) = (TotalGold(node), 0);
            for (; node.Client.Cache.Offset < node.Offset; polls++)
            {
                Check.Equal((before, 0), (TotalGold(node), node.Client.Cache.Table(Tables.Account).Changes.Count));
                node.Client.Poll(TimeSpan.Zero);
            }
            return polls;
        }

        public static void ALargeUpdateTakesSeveralFramesAndShowsWhole()
        {
            var node = new FakeNode().Live(Accounts(2000));
            node.Link.Give(Enumerable.Range(0, 2000).Aggregate(node.Transaction(), (frame, id) => SetGold(frame, id, 2)));
            Check.Equal((true, 4000L), (PollsToApply(node) > 10, TotalGold(node)));
            node.Block(9, "account", Tables.Account.Row.Type, FakeNode.Inserts(Tables.Account.Row, Accounts(3000)));
            Check.Equal((true, 3000L), (PollsToApply(node) > 10, TotalGold(node)));
        }

        private struct Bag
        {
            public uint Id;
            public SortedSet<uint> Items;
        }

        public static void ASpliceEditsTheWorldsBytesThoughAMapGivesOthersBack()
        {
            var items = Codec.List(Codec.U32).Map(ids => new SortedSet<uint>(ids), ids => ids.ToArray());
            var bags = new TableDef<Bag, uint>("bag", Codec.U32, new[] { "id" },
                Codec.U32.Field("id", (ref Bag it) => ref it.Id), items.Field("items", (ref Bag it) => ref it.Items));
            var node = new FakeNode(new ClientOptions { Tables = new[] { bags } });
            node.Welcome();
            Writer Insert(Writer frame, int id, params byte[] ids) => frame.Byte((int)ItemKind.Insert).Count(id).Bytes(ids);
            string SetFirst(int id, int item)
            {
                node.Give(node.Transaction().Varint(1 << 19 | (int)ItemKind.Update).Count(id).Byte(0b10)
                    .Count(1).Count(1).Count(1).Bytes(new[] { (byte)item }));
                node.Client.Cache.Table(bags).TryGet((uint)id, out var bag);
                return string.Join(" ", bag.Items);
            }
            node.Block(1, "bag", bags.Row.Type, Insert(Insert(new Writer(), 0, 1, 2, 3), 1, 9, 8, 7));
            node.Poll();
            node.Give(node.Transaction().Byte((int)ItemKind.Delete).Count(0));
            Check.Equal(("1 7 8", "2 7 8"), (SetFirst(1, 1), SetFirst(1, 2)));
            node.Give(Insert(node.Transaction(), 2, 5, 4, 4));
            Check.Equal("4 6", SetFirst(2, 6));
            node.Give(node.Transaction().Byte((int)ItemKind.Update).Count(2).Byte(0b10).Bytes(new byte[] { 1, 2 }));
            Check.Equal(("2 3", "2 4"), (SetFirst(2, 3), SetFirst(2, 4)));
        }

        private static WireType StructOf(params (string, WireType)[] fields) => new WireType(TypeKind.Struct, "", fields);

        public static void AStructThatLacksAFieldIsReadAndSplicedInTheWorldsBytes()
        {
            var accounts = Codec.List(Tables.Account.Row);
            var vaults = new TableDef<(uint Id, Account[] Accounts), uint>("vault", Codec.U32, new[] { "id" },
                Codec.U32.Field("id", (ref (uint Id, Account[] Accounts) it) => ref it.Id),
                accounts.Field("accounts", (ref (uint Id, Account[] Accounts) it) => ref it.Accounts));
            var gained = StructOf(Tables.Account.Row.Type.Fields.Prepend(("luck", Codec.U8.Type)).ToArray());
            var node = new FakeNode(new ClientOptions { Tables = new[] { vaults } });
            node.Welcome();
            node.Block(1, "vault", StructOf(("id", Codec.U32.Type), ("accounts", new WireType(TypeKind.List, gained))),
                new Writer().Byte((int)ItemKind.Insert).Raw(new byte[] { 1, 2, 7, 1, 0, 0, 7, 2, 0, 0 }));
            node.Poll();
            foreach (var (kept, id) in new[] { (6, 9), (2, 8) })
            {
                node.Give(node.Transaction().Varint(1 << 19 | (int)ItemKind.Update).Count(1).Byte(0b10)
                    .Count(1).Count(kept).Count(1).Bytes(new[] { (byte)id }));
            }
            node.Client.Cache.Table(vaults).TryGet(1, out var vault);
            Check.Equal("8 9", string.Join(" ", vault.Accounts.Select(account => account.Id)));
        }

        public static void WithoutBindingsARowWhoseKeyGetsWiderIsUpdated()
        {
            var (node, kinds) = (new FakeNode(new ClientOptions()), new List<ChangeKind>());
            node.Welcome();
            node.Block(1, "item", StructOf(("id", Codec.U8.Type)), new Writer().Byte((int)ItemKind.Insert).Byte(200));
            node.Poll();
            node.Client.Updated += _ =>
            {
                foreach (var change in node.Client.Cache.Dynamic("item").Changes) kinds.Add(change.Kind);
            };
            node.Block(2, "item", StructOf(("id", Codec.U32.Type)),
                new Writer().Byte((int)ItemKind.Insert).Count(200).Byte((int)ItemKind.Insert).Count(456));
            node.Poll();
            Check.Equal("Update Insert", string.Join(" ", kinds));
        }

        public static void ASnapshotIsReportedAsItsDifference()
        {
            var (node, changes) = (new FakeNode().Live(Accounts(3)), new List<string>());
            node.Client.Updated += _ => changes.AddRange(node.Client.Cache.Table(Tables.Account)
                .Changes.Select(it => $"{it.Kind} {it.Old.Id} {it.New.Id}"));
            var rows = new[] { new Account { Id = 0, Gold = 1 }, new Account { Id = 1, Gold = 5 }, new Account { Id = 7 } };
            node.Block(2, "account", Tables.Account.Row.Type, FakeNode.Inserts(Tables.Account.Row, rows));
            node.Poll();
            Check.Equal("Update 1 1, Insert 0 7, Delete 2 0", string.Join(", ", changes));
        }

        public static void RandomTransactionsLeaveTheRowsThatTheyAddUpTo()
        {
            var (node, random, model) = (new FakeNode().Live(), new Random(1), new Dictionary<int, long>());
            var table = node.Client.Cache.Table(Tables.Account);
            for (int round = 1; round < 500; round++)
            {
                var frame = node.Transaction();
                foreach (int id in Enumerable.Range(0, 40).OrderBy(_ => random.Next()).Take(random.Next(20)))
                {
                    if (!model.ContainsKey(id))
                        frame.Raw(FakeNode.Inserts(Tables.Account.Row,
                            new[] { new Account { Id = (uint)id, Gold = model[id] = round } }));
                    else if (random.Next(2) == 0) SetGold(frame, id, model[id] = round);
                    else if (model.Remove(id)) frame.Byte((int)ItemKind.Delete).Count(id);
                }
                node.Give(frame);
                Check.Equal((model.Count, model.Values.Sum()), (table.Rows.Count, TotalGold(node)));
                foreach (var row in model) Check.Equal((true, row.Value), (table.TryGet((uint)row.Key, out var found), found.Gold));
            }
        }

        public static void ABrokenTransactionChangesNothingAndCostsASnapshot()
        {
            var node = new FakeNode().Live(Accounts(2));
            var reasons = new List<EndReason>();
            node.Client.Disconnected += error => reasons.Add(error.Reason);
            node.Give(SetGold(SetGold(node.Transaction(), 0, 50), 9, 50));
            node.Poll();
            Check.Equal((EndReason.Protocol, 2L, 1UL, 0UL), (reasons.Single(), TotalGold(node), node.Client.Cache.Offset,
                node.Link.Decoder.Announced));
        }

        public static void NoFrameMakesAPollThrowOrShowsHalfATransaction()
        {
            var (random, refused) = (new Random(2), 0);
            for (int round = 0; round < 3000; round++)
            {
                var node = new FakeNode().Live(Accounts(2));
                var frame = round % 2 == 0
                    ? SetGold(SetGold(node.Transaction(), 0, 5), 1, 5)
                    : node.Message((ServerMessage)random.Next((int)ServerMessage.Unknown + 1));
                for (int left = random.Next(12); left > 0; left--)
                    frame.Byte(random.Next(2) == 0 ? random.Next(4) : random.Next(256));
                frame.Buffer[random.Next(frame.Length)] ^= (byte)(random.Next(2) * random.Next(256));
                node.Client.Disconnected += _ => refused++;
                node.Give(frame);
                Check.Equal(null, node.Client.StopReason?.InnerException);
                if (node.Client.Cache.Offset == 1) Check.Equal(2, TotalGold(node));
            }
            Check.Equal(true, refused > 1000);
        }

        public static void OldBindingsReadAGrownTableUntilAValueDoesNotFit()
        {
            var node = new FakeNode().Live(new Account { Id = 1, Gold = 3, Zone = 4 });
            int changes = 0;
            node.Client.Updated += _ => changes += node.Client.Cache.Table(Tables.Account).Changes.Count;
            var grown = AccountWith(("id", Codec.U64.Type), ("zone", Codec.U32.Type), ("title", Codec.String.Type),
                ("gold", Codec.I64.Type));
            node.Block(2, "account", grown, new Writer().Byte((int)ItemKind.Insert).Varint(1).Varint(4).String("Jarl").Zigzag(3));
            node.Give(node.Transaction().Byte((int)ItemKind.Update).Varint(1).Byte(0b100).String("King"));
            Check.Equal((0, 3UL), (changes, node.Client.Cache.Offset));
            node.Give(node.Transaction().Byte((int)ItemKind.Update).Varint(1).Byte(0b10).Varint(70_000));
            Check.Equal((EndReason.Incompatible, true), (node.Client.StopReason.Reason,
                node.Client.StopReason.Message.Contains("account.zone")));
        }

        public static void ASnapshotReportsWhatChangedInAMappedColumnThatHasNoWayBack()
        {
            foreach (var wayBack in new Func<long, long>[] { _ => 0, _ => throw new NotSupportedException() })
            {
                var shown = new TableDef<Account, uint>("account", Codec.U32, new[] { "id" },
                    Codec.U32.Field("id", (ref Account row) => ref row.Id),
                    Codec.I64.Map(gold => gold, wayBack).Field("gold", (ref Account row) => ref row.Gold));
                var node = new FakeNode(new ClientOptions { Tables = new TableDef[] { shown } })
                    .Live(new Account { Id = 1, Gold = 100 }, new Account { Id = 2, Gold = 100 });
                string changes = "";
                node.Client.Updated += _ =>
                {
                    foreach (var change in node.Client.Cache.Table(shown).Changes) changes += $"({change.New.Id}, {change.New.Gold})";
                };
                node.Block(2, "account", AccountWith(("id", Codec.U32.Type), ("gold", Codec.I8.Type)),
                    new Writer().Byte((int)ItemKind.Insert).Varint(1).Byte(120).Byte((int)ItemKind.Insert).Varint(2).Byte(100));
                node.Poll();
                Check.Equal("(1, 120)", changes);
            }
        }

        public static void AMapThatGivesTwoRowsOneKeyStopsTheClient()
        {
            var id = Codec.U32.Map(number => number, _ => 0u);
            var shown = new TableDef<Account, uint>("account", id, new[] { "id" }, id.Field("id", (ref Account row) => ref row.Id));
            var accounts = new[] { new Account { Id = 1 }, new Account { Id = 2 } };
            // The snapshot has so many of them, and one transaction has the rest.
            for (int first = 0; first <= 2; first++)
            {
                var early = new Account[first];
                Array.Copy(accounts, early, first);
                var node = new FakeNode(new ClientOptions { Tables = new TableDef[] { shown } }).Live(early);
                if (first < 2)
                {
                    var frame = node.Transaction();
                    for (int at = first; at < 2; at++) Tables.Account.Row.Write(frame.Byte((int)ItemKind.Insert), accounts[at]);
                    node.Give(frame);
                }
                Check.Equal(true, node.Client.StopReason?.Reason == EndReason.Incompatible);
                Check.Equal(true, node.Client.StopReason.Message.Contains("`account` have one key"));
            }
        }

        public static void ATupleThatHasGrownIsNotReadByPosition()
        {
            var number = Codec.U32.Type;
            var pair = AccountWith(("0", number), ("1", number));
            Check.Equal(null, Crossing.Reading().TryRecode(AccountWith(("0", number), ("1", number), ("2", number)), pair));
        }

        public static void AMissingColumnStopsTheClientAndIsNamed()
        {
            var node = new FakeNode().Live();
            node.Block(2, "account", AccountWith(("id", Codec.U32.Type), ("gold", Codec.I64.Type)), new Writer());
            node.Poll();
            Check.Equal("Incompatible: `account` has no column `zone`, or the queries do not select it",
                node.Client.StopReason.Message);
        }

        public static void AHandlerThatThrowsLosesNothing()
        {
            var node = new FakeNode().Live(Accounts(1));
            var call = node.Client.Call(Calls.Transfer, default);
            node.Poll();
            node.Client.Updated += update => Check.Equal(null, update.Call);
            var frame = SetGold(node.Transaction(), 0, 2).Byte(1 << 3 | (int)ItemKind.Committed).Zigzag(9);
            node.Link.Give(SetGold(node.Transaction(frame), 0, 3));
            Check.Throws<Exception>(node.Poll);
            Check.Equal((2L, 9L), (TotalGold(node), call.Result.Value));
            node.Poll();
            Check.Equal((3L, Status.Live), (TotalGold(node), node.Client.Status));
        }
    }
}
