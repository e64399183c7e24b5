using System.Linq;

namespace Worldkeep.Tests
{
    /// <summary>The call `buy` is renamed to `pay`, and then a new call takes its name.</summary>
    internal static class RenameTests
    {
        private static readonly CallDef<Unit, uint, string> Buy = new("buy", Codec.Unit, Codec.U32, Codec.String);
        private static readonly CallDef<Unit, uint, string> Pay = new("pay", Codec.Unit, Codec.U32, Codec.String, was: "buy");
        private static readonly CallDef<Unit, uint, string> Premium = new("buy", Codec.Unit, Codec.U32, Codec.String, reusesName: true);
        private static readonly Signature[] ById = { Buy.Signature, Pay.Signature, Premium.Signature, Sell("(1)") };

        private static Signature Sell(string order) =>
            new CallDef<Unit, uint, string>("sell", Codec.Unit, Codec.U32, Codec.String, orders: new[] { order }).Signature;

        private static Catalog World(params int[] ids)
        {
            var schema = new Writer().Varint(1).Count(0).Count(ids.Length);
            foreach (int id in ids)
            {
                var call = ById[id];
                // Both an option and a list of one string.
                void Attribute(int tag, string text) => schema.String("#").Count(1).Count(tag).Count(text.Length + 2).Count(1).String(text);
                schema.Count(id);
                if (call.Was != null) Attribute(3, call.Was);
                if (call.ReusesName) Attribute(1, "reused:buy");
                if (call.Orders.Length > 0) Attribute(1, "(0)");
                schema.String(call.Name).Count(0);
                call.Value.Write(schema);
                call.Error.Write(schema);
                schema.Byte(0);
            }
            return new Catalog(new Reader().Over(schema));
        }

        public static void ANameReachesTheCallThatItWasWrittenForOrNone()
        {
            string FromEach(Catalog world) => string.Concat(ById.Take(3).Select(it => world.AnsweringAlike(it, null, new byte[0])?.Id.ToString() ?? "-"));
            Check.Equal("00-", FromEach(World(0)));
            Check.Equal("11-", FromEach(World(1)));
            Check.Equal("-12", FromEach(World(1, 2)));
            Check.Equal("-2", FromEach(World(2)).Substring(1));
        }

        public static void ACallWithAFormerOrderOfUnnamedFieldsReachesNone()
        {
            var saved = new Signature("sell", Codec.Unit.Type, Codec.U32.Type, Codec.String.Type);
            var reached = new[] { Sell("(0)"), Sell("(1)"), saved }.Select(it => World(3).AnsweringAlike(it, null, new byte[0])?.Id.ToString() ?? "-");
            Check.Equal("-3-", string.Concat(reached));
            Check.Equal(3u, World(3).WithId(saved, 3).Id);
        }

        public static void ASavedResultIsReadByItsCallsNewName()
        {
            var committed = new WireOutcome { Kind = OutcomeKind.Committed, Result = new byte[] { 42 } };
            Outcome Of(Signature call, Catalog world) => new Outcome(default, 0, world.Current(call).Types, committed);
            Check.Equal(42u, Of(Buy.Signature, World(1)).As(Pay).Value);
            Check.Equal(OutcomeKind.Undecodable, Of(Premium.Signature, World(1, 2)).As(Pay).Kind);
        }
    }
}
