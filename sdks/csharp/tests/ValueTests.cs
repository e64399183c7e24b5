using System;
using System.Collections.Generic;
using System.Linq;
using Bindings;

namespace Worldkeep.Tests
{
    internal static class ValueTests
    {
        public static void AValueHasExactlyOneForm()
        {
            foreach (string hex in new[] { "", "80", "8000", "ffffffffffffffffff02", "0100" })
                Check.Throws<DecodeException>(() => Codec.U64.Decode(Hex.Parse(hex)));
            Check.Throws<DecodeException>(() => Codec.U16.Decode(Hex.Parse("808004")));
            Check.Throws<DecodeException>(() => Codec.Bool.Decode(Hex.Parse("02")));
            Check.Throws<DecodeException>(() => Codec.String.Decode(Hex.Parse("02c328")));
            Check.Throws<DecodeException>(() => Codec.List(Codec.U8).Decode(Hex.Parse("ffffffff07")));
        }

        public static void AValueThatCannotBeSentIsRefusedBeforeItGetsAnId()
        {
            var client = new FakeNode().Live().Client;
            foreach (string text in new[] { null, "\ud800", new string('x', 64 << 10) })
                Check.Throws<ArgumentException>(() => client.Call(Calls.WriteNote, new WriteNote { Text = text }));
            Check.Equal(0, client.PendingCalls);
        }

        public static void NullIsAnOptionWithoutAValue()
        {
            Option<string> motto = null;
            Check.Equal((false, false), (motto.HasValue, new Option<byte[]>(null).HasValue));
            Check.Equal("00", Hex.Format(Codec.Option(Codec.String).Encode(motto)));
        }

        public static void AParameterThatIsNotSetIsSentAsItsDefault()
        {
            byte Sent(Train train) => Calls.Train.Arguments.Encode(train).Last();
            var unset = new Train { Traits = { Temper = new Temper.Calm() } };
            var zero = unset;
            zero.Luck = 0;
            Check.Equal("7 7 0 0", $"{unset.Luck} {Sent(new Train { Traits = unset.Traits })} {zero.Luck} {Sent(zero)}");
        }

        public static void ARowThatAPredictionBuildsStartsAtItsDefaults() =>
            Check.Equal("7 0", $"{new Pet { Id = 1 }.Luck} {new Pet { Luck = 0 }.Luck}");

        public static void ReadingADefaultLeavesAKeyAsItWas()
        {
            var key = new Pet { Id = 1 };
            var keys = new HashSet<Pet> { key };
            Check.Equal("7 True", $"{key.Luck} {keys.Contains(key)}");
        }

        public static void AMemberThatIsNotSetEqualsItsDefault()
        {
            var keys = new HashSet<Pet> { new Pet() };
            Check.Equal("True False", $"{keys.Contains(new Pet { Luck = 7 })} {keys.Contains(new Pet { Luck = 0 })}");
        }

        private struct OneFour : IDefault<byte[]>
        {
            public Codec<byte[]> Codec => Worldkeep.Codec.Bytes;
            public byte[] Encoded => new byte[] { 1, 4 };
        }

        private struct Bag
        {
            public Defaulted<byte, Pet.defaultLuck> Luck;
            public Defaulted<byte[], OneFour> Items;
        }

        public static void AKeyOfDefaultsAloneIsFoundUntilItIsChanged()
        {
            var key = new Bag { Luck = new(7), Items = default };
            var keys = new HashSet<Bag> { new Bag() };
            Check.Equal("4 True", $"{key.Items.Read()[0]} {keys.Contains(key)}");
            key.Items.Read()[0] = 5;
            Check.Equal("5 False 4", $"{key.Items.Read()[0]} {keys.Contains(key)} {new Bag().Items.Read()[0]}");
        }

        public static void AnEnumHasTheGamesNumbersAndIsSentByPosition()
        {
            Check.Equal((1, 2, 10), ((int)Tier.Wood, (int)Tier.Iron, (int)Tier.Gold));
            Check.Equal("01", Hex.Format(Codecs.Tier.Encode((Tier)2)));
            Check.Equal(10, (int)Codecs.Tier.Decode(Hex.Parse("02")));
            Check.Equal(Tier.Wood, Codecs.Tier.Decode(Codecs.Tier.Encode(default)));
            Check.Equal("3 is no variant of Tier", Check.Throws<ArgumentException>(() => Codecs.Tier.Encode((Tier)3)).Message);
            Check.Equal(300, new Bindings.Shape.Label().Number);
        }

        public static void ScalarsSortCompareAndPrint()
        {
            string Sorted<T>(params T[] values) => string.Join(" ", values.Distinct().OrderBy(value => value));
            Check.Equal("1969-12-31T23:59:59Z 1970-01-01T00:00:00.000002Z",
                Sorted(new Timestamp(2), new Timestamp(-1_000_000), new Timestamp(1) + new Duration(1)));
            Check.Equal("00:00:00 00:00:01", Sorted(new Duration(1_000_000), default));
            Check.Equal("none -1 2", Sorted<Option<int>>(2, default, -1, 2));
            string first = "00ff".PadRight(32, 'f'), second = "01".PadRight(32, '0');
            Check.Equal($"{first} {second}", Sorted(Identity.Parse(second), Identity.Parse(first)));
            Check.Equal((true, -10L), (new Timestamp(1) < new Timestamp(2), (new Timestamp(1) - new Timestamp(2)).Ticks));
        }

        public static void IntegersConvertWhereTheyFit()
        {
            foreach (sbyte value in new sbyte[] { -128, -1, 0, 1, 127 })
            {
                byte[] wide = Crossing.Reading().Recode(Codec.I8.Type, Codec.I32.Type).Convert(Codec.I8.Encode(value));
                Check.Equal(value, Codec.I32.Decode(wide));
                Check.Equal(value, Codec.I8.Decode(Crossing.Reading().Recode(Codec.I32.Type, Codec.I8.Type).Convert(wide)));
            }
            Check.Throws<DecodeException>(() => Crossing.Reading().Recode(Codec.I32.Type, Codec.I8.Type).Convert(Codec.I32.Encode(128)));
            Check.Equal("01c801", Hex.Format(Crossing.Reading().Recode(Codec.Bytes.Type, Codec.List(Codec.U16).Type).Convert(Hex.Parse("01c8"))));
            Check.Equal(false, Crossing.Reading().Recode(Codec.U8.Type, Codec.U16.Type).IsCopy);
        }

        public static void ParametersGoByName()
        {
            var query = new Query("").Bind("s", Codecs.Shape, new Bindings.Shape.Box { Width = 1, Height = 2 });
            string Text(string text) => Hex.Format(Codec.String.Encode(text));
            Check.Equal($"0001{Text("s")}0d01{Text("Box")}0d02{Text("width")}0101{Text("height")}010200", Hex.Format(query.Encode()));
            Check.Equal($"0001{Text("t")}060100", Hex.Format(new Query("").Bind("t", Codec.Timestamp, new Timestamp(-1)).Encode()));
        }

        public static void ADatagramWithAnyChangedBitIsRefusedAndLeftAsItWas()
        {
            var cipher = new Cipher(new Reader(Enumerable.Range(0, 32).Select(at => (byte)at).ToArray()));
            var sealedPacket = new Writer().Raw(new byte[70]);
            cipher.Seal(1, sealedPacket, 2);
            for (int bit = 0; bit < 8 * sealedPacket.Length; bit++)
            {
                byte[] changed = sealedPacket.ToArray();
                changed[bit / 8] ^= (byte)(1 << (bit % 8));
                string before = Hex.Format(changed);
                Check.Equal((false, before), (cipher.Open(1, new Reader(changed), 2), Hex.Format(changed)));
            }
            Check.Equal(true, cipher.Open(1, new Reader().Over(sealedPacket), 2));
        }
    }
}
