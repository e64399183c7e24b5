using System;
using System.Collections.Generic;
using System.Linq;
using Bindings;

namespace Worldkeep.Tests
{
    internal static class MovementTests
    {
        private static FakeNode Live() => new FakeNode().Live(new Account { Id = 1, Gold = 100 }, new Account { Id = 2, Gold = 100 });

        private static Writer SetGold(FakeNode node, long gold) =>
            node.Transaction().Byte((int)ItemKind.Update).Varint(1).Byte(0b10).Zigzag(gold);

        public static void APredictionLiesAboveTheCacheUntilItsCallsOutcome()
        {
            var (node, seen) = (Live(), new List<string>());
            void Look() => seen.Add(string.Join(",",
                node.Client.Predicted().Table(Tables.Account).Rows.Select(row => $"{row.Id}:{row.Gold}").OrderBy(text => text)));
            void Pay(Predicted rows) => rows.Table(Tables.Account).Update(1, (ref Account row) => row.Gold -= 10);
            node.Client.Call(Calls.Transfer, new Transfer(), predict: Pay);
            node.Client.Call(Calls.Transfer, new Transfer(), predict: Pay);
            node.Client.Call(Calls.Transfer, new Transfer(), predict: rows => rows.Table(Tables.Account).Delete(2));
            Look();
            node.Poll();
            Check.Equal(200, node.Client.Cache.Table(Tables.Account).Rows.Sum(row => row.Gold));
            node.Client.Updated += _ => Look();
            node.Give(SetGold(node, 500));
            node.Give(SetGold(node, 490).Byte(1 << 3 | (int)ItemKind.Committed).Byte(0));
            foreach (ulong sequence in new ulong[] { 2, 3 }) node.Give(node.Outcome(sequence, OutcomeKind.Failed).String("").End());
            Look();
            Check.Equal("1:80 1:480 1:480 1:490,2:100", string.Join(" ", seen));
        }

        public static void ASnapshotThatMayShowACallEndsItsPrediction()
        {
            var node = Live();
            void Pay(Predicted rows) => rows.Table(Tables.Account).Update(1, (ref Account row) => row.Gold -= 10);
            node.Client.Call(Calls.Transfer, new Transfer(), predict: Pay);
            node.Poll();
            node.Block(2, "account", Tables.Account.Row.Type, FakeNode.Inserts(Tables.Account.Row, new[] { new Account { Id = 1, Gold = 90 } }));
            node.Poll();
            Check.Equal(90, node.Client.Predicted().Table(Tables.Account).Rows.Single().Gold);
        }

        public static void ARowGlidesBetweenItsVersions()
        {
            var node = Live();
            using var glide = node.Client.Interpolate(Tables.Account, TimeSpan.FromMilliseconds(20));
            node.Give(SetGold(node, 200));
            node.Give(SetGold(node, 360));
            node.Client.Cache.Table(Tables.Account).TryGet(1, out var row);
            var gold = new[] { 0, 6, 11, 16, 20, 32, 99 }.Select(time => $"{glide.At(row, it => it.Gold, new Timestamp(1000 * (time + 20)))}");
            Check.Equal("100 100 150 200 240 360 360", string.Join(" ", gold));
        }

        public static void ALaterVariantOfANumberedEnumGetsAFreeNumberAndGoesBackByName()
        {
            var worlds = new WireType(TypeKind.Enum, "", Codecs.Tier.Type.Fields.Prepend(("Mithril", Codec.Unit.Type)));
            var tier = Codecs.Tier.Decode(Crossing.Reading().Recode(worlds, Codecs.Tier.Type).Convert(new byte[] { 0 }));
            Check.Equal((false, "Mithril"), (Enum.IsDefined(typeof(Tier), tier), Codecs.Tier.UnknownVariant(tier)));
            Check.Equal("00", Hex.Format(Crossing.Sending().Recode(Codecs.Tier.Type, worlds).Convert(Codecs.Tier.Encode(tier))));
        }
    }
}
