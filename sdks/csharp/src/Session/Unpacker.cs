using System;

namespace Worldkeep
{
    /// <summary>Turns the packed frames of one connection back into plain ones, as `docs/internals/packed-frames.md` says.</summary>
    internal sealed class Unpacker
    {
        /// <summary>With a 0 after it, this starts a packed frame that names its offset.</summary>
        private const byte Prefix = 0x83;
        /// <summary>In its place on a connection whose frames have their whole count.</summary>
        private const byte WholeCountPrefix = 0x84;
        /// <summary>From this offset on, no plain frame starts with a byte below it.</summary>
        private const byte ShortStartMin = 0x80;
        private const int PlainBytesMax = 8 << 10, WordsMax = 4096, SpanMillisMin = 256;

        private enum Act : uint { Copy, TagLength, Forget, New, NewLike, Change, Fill }

        /// <summary>A number that is sent as the error of a forecast. It wraps around.</summary>
        private struct Trend
        {
            public int Last, AtSpanStart, PerMilli, Scale;
        }

        private readonly BitReader input = new BitReader();
        private readonly Writer output = new Writer();
        private readonly Reader plain = new Reader();
        /// <summary>The offset's, then one for each four bytes of a tag.</summary>
        private readonly Trend[] trends = new Trend[5];
        /// <summary>Where the last packed frame ended, as far as its heads tell.</summary>
        private ulong offset;
        private bool hasShortStarts, hasWholeCounts;
        /// <summary>Of packed frames.</summary>
        private ulong frameCount;
        private int tagLength, spanMillis, elapsedScale, actionScale, lengthScale;
        /// <summary>Eight for each word of the patterns: a byte with zeros in its hole, plus 256 times the hole's width.</summary>
        private ushort[] cells = new ushort[8 * 32];
        /// <summary>For each word: its pattern's length if it is the first, or else 0.</summary>
        private readonly Writer patternLengths = new Writer();
        private uint lastPattern;

        /// <summary>Takes each of the connection's frames in turn, and returns it plain. That holds until the next.</summary>
        public Reader Unpack(Reader frame)
        {
            byte first = frame.Left > 0 ? frame.Buffer[frame.Position] : Prefix;
            if (first is Prefix or WholeCountPrefix && frame.Left >= 2 && frame.Buffer[frame.Position + 1] == 0)
            {
                hasWholeCounts = first == WholeCountPrefix;
                frame.Skip(2);
                offset = frame.Varint();
                hasShortStarts |= offset >= ShortStartMin;
            }
            else if (first >= ShortStartMin || !hasShortStarts) return frame;
            if (frame.Byte() != frameCount % ShortStartMin || hasWholeCounts && frame.Varint() != frameCount / ShortStartMin)
                throw new DecodeException("a packed frame does not continue from the last one");
            frameCount++;

            output.Clear().Varint(offset);
            for (input.Start(frame); input.HasMore();)
            {
                int start = input.Peek() & 3;
                input.Position += 2 - (start & 1);
                if ((start & 1) == 1) Head();
                var action = start == 0b10 ? Act.Fill + lastPattern : (Act)input.Number(ref actionScale);
                if (action >= Act.Fill) Fill(action - Act.Fill);
                else Do(action);
                if (output.Length > PlainBytesMax) throw TooLarge();
            }
            return plain.Over(output);
        }

        private void Head()
        {
            uint elapsed = input.Number(ref elapsedScale);
            if (elapsed > ushort.MaxValue) throw Reader.BadInteger();
            uint advance = (uint)Follow(ref trends[0], (int)elapsed);
            offset += advance;
            output.Byte(8 * tagLength).Varint(advance).Varint(elapsed);
            for (int at = 0; at < tagLength; at += 4)
            {
                ref var trend = ref trends[1 + at / 4];
                Follow(ref trend, (int)elapsed);
                output.Fixed((uint)trend.Last, Math.Min(4, tagLength - at));
            }
            if ((spanMillis += (int)elapsed) < SpanMillisMin) return;
            for (int at = 0; at < trends.Length; at++)
            {
                ref var trend = ref trends[at];
                (trend.PerMilli, trend.AtSpanStart) = ((trend.Last - trend.AtSpanStart) / spanMillis, trend.Last);
            }
            spanMillis = 0;
        }

        /// <summary>Reads a trend's next value, and returns how much it has grown.</summary>
        private int Follow(ref Trend trend, int elapsed)
        {
            uint zigzag = input.Number(ref trend.Scale);
            int growth = trend.PerMilli * elapsed + ((int)(zigzag >> 1) ^ -(int)(zigzag & 1));
            trend.Last += growth;
            return growth;
        }

        private void Fill(uint pattern)
        {
            int at = output.Extend(Choose(pattern)), end = output.Length, position = input.Position;
            var (from, to, all) = (input.Buffer, output.Buffer, cells);
            for (int next = 8 * (int)pattern; at < end; at++)
            {
                int cell = all[next++], width = cell >> 8;
                if (width > 0) cell |= (from[position >> 3] | from[(position >> 3) + 1] << 8) >> (position & 7) & ~(-1 << width);
                to[at] = (byte)cell;
                position += width;
            }
            input.Position = position;
        }

        /// <summary>Makes it the last pattern, and returns its length.</summary>
        private int Choose(uint pattern)
        {
            lastPattern = pattern;
            int count = pattern < patternLengths.Length ? patternLengths.Buffer[pattern] : 0;
            return count > 0 ? count : throw NoPattern();
        }

        /// <summary>The rarer actions.</summary>
        private void Do(Act action)
        {
            switch (action)
            {
                case Act.Copy: Copy(input.Number(ref lengthScale)); break;
                case Act.TagLength: tagLength = input.Bits(4); break;
                case Act.Forget: patternLengths.Clear(); break;
                case Act.New: ReadNew(); break;
                case Act.NewLike: ReadLike(ReadPattern()); break;
                default: Change(ReadPattern()); break;
            }
        }

        private uint ReadPattern() => (uint)input.Bits(BitReader.BitLength((uint)patternLengths.Length));

        private void Copy(uint count) => output.Raw(input.Buffer, input.SkipBytes(count), (int)count);

        private void ReadNew()
        {
            int count = input.Bits(6) + 1;
            uint pattern = Add(count);
            for (int at = 0; at < count; at++) cells[8 * pattern + at] = ReadCell();
            Fill(pattern);
        }

        private void ReadLike(uint other)
        {
            int count = Choose(other), start = output.Length;
            lastPattern = Add(count);
            Copy((uint)count);
            for (int at = 0; at < count; at++)
            {
                int width = cells[8 * other + at] >> 8;
                cells[8 * lastPattern + at] = (ushort)(width << 8 | output.Buffer[start + at] >> width << width);
            }
        }

        private void Change(uint pattern)
        {
            int count = Choose(pattern);
            do
            {
                int at = input.Bits(BitReader.BitLength((uint)count - 1));
                cells[8 * pattern + at] = at < count ? ReadCell() : throw NoPattern();
            } while (input.Bits(1) == 1);
            Fill(pattern);
        }

        private ushort ReadCell()
        {
            input.HasMore();
            int width = input.Bits(4);
            return width <= 8 ? (ushort)(width << 8 | input.Bits(8 - width) << width) : throw NoPattern();
        }

        /// <summary>Returns the new pattern's number.</summary>
        private uint Add(int count)
        {
            int pattern = patternLengths.Byte(count).Length - 1;
            for (int at = 8; at < count; at += 8) patternLengths.Byte(0);
            if (patternLengths.Length > WordsMax) throw TooLarge();
            if (8 * patternLengths.Length > cells.Length) Array.Resize(ref cells, 2 * cells.Length);
            return (uint)pattern;
        }

        private static DecodeException TooLarge() => new DecodeException("a packed frame makes too many bytes or patterns");

        private static DecodeException NoPattern() =>
            new DecodeException("a packed frame names a pattern, or a part of one, that does not exist");
    }
}
