using System;
using System.Collections.Generic;
using static Worldkeep.Policy;

namespace Worldkeep
{
    /// <summary>The bytes hold only during the call.</summary>
    internal interface ICarriers
    {
        /// <summary>Sends it, or drops it.</summary>
        void SendDatagram(byte[] bytes, int count);

        /// <summary>One WebSocket message, which must arrive unless the connection ends.</summary>
        void SendReliably(byte[] bytes, int count);

        /// <summary>The node's next message.</summary>
        void Deliver(byte[] bytes, int start, int count);
    }

    /// <summary>A client's end of the path: chooses the carrier for each message, and acts on what comes back.</summary>
    /// <remarks>
    /// It does no I/O, and sends byte for byte what the Rust client does. After every input, and at `NextWake`, call `Poll`.
    /// Times are in milliseconds. Input that no honest node sends throws a `DecodeException`.
    /// </remarks>
    internal sealed class DatagramPath
    {
        [Flags]
        private enum Parts { Ack = 1, Challenge = 2, Response = 4, Piece = 8, WantsAck = 16, Timed = 32, Probe = 64, Timing = 128 }

        private const int PathIdBytes = 4, ChallengeBytes = 8;

        private readonly ICarriers carriers;
        private readonly byte[] pathId;
        private readonly Cipher cipher;
        private readonly Opener opener;
        private readonly Incoming incoming;
        private readonly Outgoing outgoing = new Outgoing();
        private readonly LinkQuality quality = new LinkQuality();
        private readonly Writer packet = new Writer();
        /// <summary>The gaps that the node has reported and that are still to be filled.</summary>
        private readonly List<(long Start, long End)> gaps = new List<(long, long)>();
        /// <summary>Of the last packet. The first has number 1.</summary>
        private long number;
        /// <summary>Set when the route opens, until all that is kept has been sent by it.</summary>
        private bool mustRelaunch;
        private double lastMessageAt, lastReliableAt, heardAt = -Never;
        /// <summary>No copy leaves alone before this, since another message is likely to take it along.</summary>
        private double copiesAfter;
        /// <summary>After the window was full, the WebSocket carries everything until then.</summary>
        private double reliableUntil;
        /// <summary>After a failure, what goes by the WebSocket is also kept until then, in case that is dead.</summary>
        private double keepsUntil;
        /// <summary>When the node last said that it waits for the WebSocket, which no datagram can hasten.</summary>
        private double heldUpAt;
        /// <summary>When it was last asked for an acknowledgement.</summary>
        private double askedAt;
        /// <summary>Gaps before this position were filled at that time.</summary>
        private (long Until, double At) repaired;
        private (double Due, double SentAt, long Position, double GapSince) acks = (Never, 0, 0, Never);
        /// <summary>When an acknowledgement leaves if no further piece comes.</summary>
        private double pauseAt = Never;
        /// <summary>The timed packet to answer.</summary>
        private (ushort Number, double At)? timed;
        /// <summary>`OnlyAt` is set if just one has left since the last answer, and so can be timed.</summary>
        private (double Due, double Gap, double? OnlyAt) probes = (0, ProbeGapFirst, null);
        /// <summary>The challenge to echo.</summary>
        private ulong? response;
        /// <summary>`Misses` counts the questions that were answered by datagram alone.</summary>
        private (double AskedAt, bool IsAsking, int Misses) check;

        /// <summary>Reads the path's ID and keys from the node's first message.</summary>
        public DatagramPath(double now, Reader keys, ICarriers carriers)
        {
            (pathId, cipher, opener) = (keys.Raw(PathIdBytes), new Cipher(keys), new Opener(keys));
            (this.carriers, incoming, lastReliableAt) = (carriers, new Incoming(carriers), now);
        }

        /// <summary>Whether this end's small messages go by datagram now.</summary>
        public bool UsesDatagrams { get; private set; }

        /// <summary>If so, the connection must end.</summary>
        public bool HasWebSocketDied => check.Misses >= MissesMax;

        /// <summary>When `Poll` has more to do. It may be in the past.</summary>
        public double NextWake => response != null || mustRelaunch || (UsesDatagrams && gaps.Count > 0) ? 0 : Math.Min(
            Math.Min(Math.Min(probes.Due, acks.Due), Math.Max(outgoing.NextCopyDue, copiesAfter)),
            Math.Min(Math.Min(QuestionDue, FailureDue), Math.Min(CheckDue, pauseAt)));

        /// <summary>Whether some bytes that only the WebSocket has are not known to have arrived.</summary>
        private bool AwaitsWebSocket => outgoing.Acknowledged < outgoing.KeptFrom;

        /// <summary>Since when an acknowledgement has been owed.</summary>
        private double UnansweredSince => Math.Max(outgoing.OldestFlight, heldUpAt) + AckPeriod;

        /// <summary>When to send the stream's end again and ask what has come.</summary>
        private double QuestionDue =>
            Math.Max(UnansweredSince, askedAt)
            + Math.Max(WholeMicros(quality.AnswerTime), Math.Min(askedAt - UnansweredSince, QuestionGapMax));

        private double FailureDue => UnansweredSince + Patience + WholeMicros(2 * quality.RoundTripUnjammed);

        /// <summary>When to ask by datagram for a sign of life by WebSocket, which may have died in silence.</summary>
        private double CheckDue =>
            UsesDatagrams && AwaitsWebSocket ? check.AskedAt + QuestionGap + WholeMicros(quality.RoundTrip) : Never;

        /// <summary>Rounds as the Rust client's clock does.</summary>
        private static double WholeMicros(double millis) => Math.Floor(millis * 1000) / 1000;

        public void Send(double now, byte[] message, int count)
        {
            if (mustRelaunch) Relaunch(now);
            bool isBusy = now - lastMessageAt < BusyGap, isSmall = count <= MessageToNodeMax;
            bool fits = count + PieceOverheadBytes <= WindowToNode - (outgoing.End - outgoing.Acknowledged);
            long start = outgoing.End;
            lastMessageAt = now;
            if (UsesDatagrams && isSmall && fits && now >= reliableUntil)
            {
                outgoing.Push(message, count);
                Launch(now, start);
                if (isBusy) copiesAfter = now + BusyGap;
                if (now - lastReliableAt > ReliableIdleMax) ResendReliably(now, outgoing.KeptFrom, outgoing.End);
                return;
            }
            if (isSmall && !fits && outgoing.OldestFlight < Never) reliableUntil = now + ReliableAfterFullWindow;
            Finish(now);
            if (!AwaitsWebSocket) check.AskedAt = now;
            var piece = isSmall ? packet.Clear() : new Writer();
            int header = piece.Count(start).Length;
            SendReliably(now, piece.Count(count).Raw(message, 0, count));
            if (!UsesDatagrams && isSmall && fits && now < keepsUntil) outgoing.Push(message, count);
            else outgoing.Skip(piece.Length - header);
        }

        /// <summary>Gives the WebSocket all that a datagram may have lost. Call it before that is closed.</summary>
        public void Finish(double now)
        {
            var range = mustRelaunch ? (outgoing.KeptFrom, outgoing.End) : outgoing.AbandonFlights();
            mustRelaunch = false;
            if (range is (long start, long end)) ResendReliably(now, start, end);
        }

        public void Poll(double now)
        {
            TendRoute(now);
            if (mustRelaunch) Relaunch(now);
            if (FailureDue <= now) Fail(now);
            if (UsesDatagrams) Repair(now);
            if (CheckDue <= now)
            {
                (check.AskedAt, check.IsAsking) = (now, true);
                SendPiece(now, outgoing.End, outgoing.End, Parts.WantsAck);
            }
            while (now >= copiesAfter && outgoing.TakeDueCopy(now) is (long start, long end)) SendPiece(now, start, end);
            if (QuestionDue <= now)
            {
                askedAt = now;
                SendPiece(now, Math.Max(outgoing.KeptFrom, outgoing.End - PieceBytesMax), outgoing.End, Parts.WantsAck);
            }
            if (Math.Min(acks.Due, pauseAt) > now) return;
            pauseAt = Never;
            if (now - heardAt < AcksEndAfter) SendPacket(StartPacket(now, 0));
            else (acks.Due, acks.Position) = (Never, incoming.Position);
        }

        /// <summary>Bytes have come by the WebSocket, if only part of a message.</summary>
        public void HeardWebSocket() => check.Misses = 0;

        public void ReceiveReliable(double now, Reader message)
        {
            long position = ReadPosition(message);
            if (position > incoming.Position) throw new DecodeException("a piece on the WebSocket leaves a gap");
            HeardWebSocket();
            TakePiece(now, position, message);
        }

        /// <summary>It is decrypted in place, and changes nothing unless it is genuine and new.</summary>
        public void ReceiveDatagram(double now, Reader datagram)
        {
            if (!opener.Open(datagram, out long theirs, out bool isNewest)) return;
            var parts = (Parts)datagram.Byte();
            if ((parts & Parts.Ack) != 0) TakeAck(now, datagram, isNewest);
            if ((parts & Parts.Timing) != 0) quality.HearTiming(now, Read16(datagram), Read16(datagram));
            FollowRoute(now, (parts & Parts.Challenge) != 0 ? datagram.Fixed(ChallengeBytes) : (ulong?)null);
            if ((parts & Parts.Response) != 0) datagram.Skip(ChallengeBytes);
            if ((parts & Parts.Timed) != 0) timed = ((ushort)theirs, now);
            if ((parts & Parts.WantsAck) != 0) acks.Due = now;
            if ((parts & Parts.Piece) != 0) TakePiece(now, ReadPosition(datagram), datagram);
        }

        private static long ReadPosition(Reader reader) => (long)reader.Varint(long.MaxValue / 2);

        private static int Read16(Reader reader) => (int)reader.Varint(ushort.MaxValue);

        private void FollowRoute(double now, ulong? challenge)
        {
            heardAt = now;
            // A challenge alone does not show that the node will send datagrams, so the probes go on slowing down until it does.
            if (challenge == null)
            {
                if (UsesDatagrams) (probes.Due, probes.Gap) = (now + SilenceMax, ProbeGapFirst);
                return;
            }
            (response, mustRelaunch, UsesDatagrams) = (challenge, mustRelaunch || !UsesDatagrams, true);
            if (probes.OnlyAt is double at) quality.HearRoundTrip(now, now - at);
            probes.OnlyAt = null;
        }

        private void TakeAck(double now, Reader ack, bool isNewest)
        {
            var (position, packetsMissing, gapCount) = (ReadPosition(ack), Read16(ack), ack.Variant(GapsMax + 1));
            if (position > outgoing.End) throw new DecodeException("it acknowledged bytes that were never sent");
            if (isNewest) gaps.Clear();
            while (gapCount-- > 0)
            {
                var gap = (position + Read16(ack), position + Read16(ack));
                if (isNewest) gaps.Add(gap);
            }
            outgoing.Acknowledge(position);
            (check.Misses, check.IsAsking) = (AwaitsWebSocket ? check.Misses + (check.IsAsking ? 1 : 0) : 0, false);
            if (!isNewest) return;
            quality.HearMissing(packetsMissing, number);
            if (position < outgoing.KeptFrom) heldUpAt = now;
        }

        private void TakePiece(double now, long position, Reader piece)
        {
            var (positionBefore, islandsBefore) = (incoming.Position, incoming.Islands.Count);
            incoming.Take(position, piece);
            acks.GapSince = incoming.Islands.Count > 0 ? Math.Min(acks.GapSince, now) : Never;
            if (incoming.Position > positionBefore) pauseAt = now + Pause;
            bool hasMuch = incoming.Position - acks.Position >= WindowToClient / 4;
            if (incoming.Islands.Count > islandsBefore || hasMuch) acks.Due = Math.Min(acks.Due, now);
            else if (incoming.Position > positionBefore)
                acks.Due = Math.Min(acks.Due, Math.Max(acks.SentAt + ClientAckPeriod, now + AckWait));
        }

        private void TendRoute(double now)
        {
            if (response is ulong challenge)
            {
                response = null;
                // Twice, since the node waits for it before it uses datagrams at all.
                for (int count = 0; count < 2; count++)
                    SendPacket(StartPacket(now, Parts.Response).Fixed(challenge, ChallengeBytes));
            }
            else if (probes.Due <= now)
            {
                probes = (now + probes.Gap, Math.Min(2 * probes.Gap, ProbeGapMax),
                    probes.Gap == ProbeGapFirst ? now : (double?)null);
                // An empty piece tells the node of the silence before it misses an acknowledgement.
                if (probes.OnlyAt != null && heardAt > -Never) ResendReliably(now, 0, 0);
                // Its size proves that full packets pass.
                for (StartPacket(now, Parts.Probe); packet.Length < DatagramBytesMax - Cipher.TagBytes;) packet.Byte(0);
                SendPacket(packet);
            }
        }

        private void Fail(double now)
        {
            Finish(now);
            (UsesDatagrams, keepsUntil, probes.Due) = (false, now + KeptAfterFailure, Math.Min(probes.Due, now));
        }

        /// <summary>Sends all that is kept by the route that has just opened.</summary>
        private void Relaunch(double now)
        {
            if (outgoing.MayRepeat(outgoing.End - outgoing.KeptFrom)) Launch(now, outgoing.KeptFrom);
            else
            {
                // To fail would be to probe at once, and to be here again after a round trip.
                // So these bytes are left to the WebSocket alone, as a large message is.
                Finish(now);
                if (!AwaitsWebSocket) check.AskedAt = now;
                outgoing.Skip(0);
            }
            mustRelaunch = false;
        }

        /// <summary>Sends the stream from this position on.</summary>
        private void Launch(double now, long start)
        {
            for (; start < outgoing.End; start += PieceBytesMax)
            {
                long end = Math.Min(start + PieceBytesMax, outgoing.End);
                SendPiece(now, outgoing.Launch(now, start, end, !quality.IsCongested), end);
            }
        }

        /// <summary>Fills the gaps that the node has reported, but each at most once in a round trip.</summary>
        private void Repair(double now)
        {
            long floor = Math.Max(outgoing.KeptFrom, now - repaired.At < quality.RoundTrip + AckWait / 2 ? repaired.Until : 0);
            foreach (var gap in gaps)
            {
                long end = Math.Min(gap.End, outgoing.End);
                for (long start = Math.Max(gap.Start, floor); start < end && UsesDatagrams; start = floor)
                {
                    floor = Math.Min(start + PieceBytesMax, end);
                    if (!outgoing.MayRepeat(floor - start))
                    {
                        Fail(now);
                        break;
                    }
                    repaired = (floor, now);
                    SendPiece(now, start, floor);
                    // A second loss would cost another round trip.
                    if (!quality.IsCongested) SendPiece(now, start, floor);
                }
            }
            gaps.Clear();
        }

        private void ResendReliably(double now, long start, long end) =>
            SendReliably(now, start == end ? packet.Clear().Count(0) : outgoing.WritePiece(packet.Clear(), start, end));

        private void SendReliably(double now, Writer piece)
        {
            lastReliableAt = now;
            carriers.SendReliably(piece.Buffer, piece.Length);
        }

        private void SendPiece(double now, long start, long end, Parts parts = 0)
        {
            if (quality.Times(now, number + 1)) parts |= Parts.Timed;
            SendPacket(outgoing.WritePiece(StartPacket(now, parts | Parts.Piece), start, end));
        }

        /// <summary>Each has an acknowledgement, which makes it large enough to be answered by a challenge.</summary>
        private Writer StartPacket(double now, Parts parts)
        {
            var (position, islands) = (incoming.Position, incoming.Islands);
            bool hasTiming = now - timed?.At <= ushort.MaxValue;
            int gapCount = Math.Min(islands.Count, GapsMax);
            packet.Clear().Raw(pathId).Fixed((ulong)++number, Opener.NumberBytes)
                .Byte((int)(parts | Parts.Ack | (hasTiming ? Parts.Timing : 0)));
            packet.Count(position).Count((ushort)opener.PacketsMissing).Byte(gapCount);
            for (int at = 0; at < gapCount; at++)
                packet.Count(at == 0 ? 0 : islands[at - 1].End - position).Count(islands[at].Start - position);
            if (hasTiming) packet.Count(timed.Value.Number).Count((long)(now - timed.Value.At));
            timed = null;
            (acks.SentAt, acks.Position, pauseAt) = (now, position, Never);
            // The repair may be in a queue, which each report makes longer.
            var period = Math.Min(Math.Max(WholeMicros((now - acks.GapSince) / 2), AckWait), AckPeriod);
            acks.Due = gapCount == 0 ? Never : now + period;
            return packet;
        }

        private void SendPacket(Writer plain)
        {
            cipher.Seal(number, plain, PathIdBytes + Opener.NumberBytes);
            carriers.SendDatagram(plain.Buffer, plain.Length);
        }
    }
}
