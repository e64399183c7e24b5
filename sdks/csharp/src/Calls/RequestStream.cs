using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The client's stream of requests: which one it is, whose, and where it stands.</summary>
    /// <remarks>
    /// A request keeps its sequence number from the moment that it may have been sent, and is sent again under that number
    /// until its outcome arrives, so it runs at most once. Numbers are given out only after a node has said where the stream
    /// stands: a save may be older than the stream.
    ///
    /// Two clients that share a save can give one number to two requests. So a request also has a mark, the epoch of the
    /// connection that numbered it, and takes only an outcome with that mark.
    /// </remarks>
    internal sealed class RequestStream
    {
        /// <summary>One eviction may be by a late copy of this client's own Hello. Two mean another client.</summary>
        private const int EvictionsMax = 2;
        /// <summary>
        /// Whoever leaves starts a session, and a game may then end the one left behind. So the client that signed in first waits
        /// this long for the other to leave.
        /// </summary>
        private const int OlderEvictionsMax = 8;
        /// <summary>A stream whose player never returns would otherwise stay in saves for good.</summary>
        private const int LeftStreamsMax = 16;
        /// <summary>
        /// A client without presence cannot take a stream from one that is online. So many attempts outlast a holder whose
        /// socket has closed. After them its calls can only be looked up, from another stream.
        /// </summary>
        private const int ShutOutsMax = 16;

        private Identity world;
        /// <summary>0 for none.</summary>
        private ulong stream;
        /// <summary>0 until a node has welcomed this process on the stream.</summary>
        private ulong nextSequence;
        /// <summary>Those among the outcomes that this connection has yet to bring.</summary>
        private Queue<(ulong First, ulong Last)> gaps = new();
        /// <summary>How often another connection has taken the stream over.</summary>
        private int evictions;
        /// <summary>The `SignedInAt` of this client's first Welcome since it was made, had stopped or switched players.</summary>
        private ulong? signIn;
        /// <summary>Whether another client has signed in on the stream since.</summary>
        private bool isOlder;
        /// <summary>The evictions since the last Welcome.</summary>
        private int shutOuts;
        /// <summary>Hashes of the latest Hello's player, and of the stream's if that is known.</summary>
        private uint playerSent, owner;
        /// <summary>
        /// Streams that were left at a switch of players with a call on its way. That call can still
        /// run. So when its player returns, the client connects to the stream once more, which shuts the old connection out, and
        /// then leaves it.
        /// </summary>
        private readonly List<(Identity World, ulong Stream, uint Owner)> leftStreams = new();
        /// <summary>The one of those that the latest Hello named, or the default.</summary>
        private (Identity World, ulong Stream, uint Owner) fencing;

        public Identity World => world;

        /// <summary>Every outcome up to here has been reported.</summary>
        public ulong Settled { get; private set; }

        /// <summary>The outcome that this connection brings next.</summary>
        public ulong Expected { get; private set; }

        /// <summary>That of the latest Welcome.</summary>
        public ulong Epoch { get; private set; }

        /// <summary>
        /// Whose the token is, if a node has said so. Until then calls get no number, so the stream holds only those of its owner.
        /// </summary>
        public Identity? Player { get; private set; }

        /// <summary>
        /// Whether the token has become another player's since the latest Hello. Nothing more is then asked as the last player.
        /// </summary>
        public bool IsSwitching { get; private set; }

        /// <summary>Whether the stream is to be left to another client, so that new calls wait for a new one.</summary>
        public bool IsLeaving => evictions >= (isOlder ? OlderEvictionsMax : EvictionsMax);

        /// <summary>It is null if the next Hello is a sign-in.</summary>
        public ulong? SignedInAt => signIn;

        /// <summary>For the Hello.</summary>
        public uint SignInId { get; private set; } = 1 + (uint)(Guid.NewGuid().GetHashCode() & int.MaxValue);

        /// <summary>Whether to wait before taking the stream back, so that a newer client can finish its calls and leave.</summary>
        public bool GivesWay => isOlder && evictions > EvictionsMax;

        public bool MayNumber => nextSequence != 0 && Player != null && !IsLeaving;

        /// <summary>Gives it the next number, if numbers can be given now.</summary>
        public void Number(Request request)
        {
            if (MayNumber) (request.Id, request.Mark) = (new RequestId(stream, nextSequence++), Epoch);
        }

        /// <summary>Returns whether the stream is to be given up, although calls may depend on it.</summary>
        public bool Evicted()
        {
            (evictions, shutOuts) = (evictions + 1, (shutOuts + 1) % ShutOutsMax);
            return shutOuts == 0;
        }

        public void SignOut() => (signIn, SignInId) = (null, SignInId + 1);

        /// <summary>The token is now another player's, or may be.</summary>
        public void SwitchPlayer()
        {
            SignOut();
            (Player, IsSwitching) = (null, true);
        }

        /// <summary>The next number of a stream that is being left may be that of a call which ended as unknown.</summary>
        public bool BelongsInSave(bool hasNumberedCall) => stream != 0 && (hasNumberedCall || !IsLeaving);

        public void SavePlace(Writer writer, bool hasStream, ulong settled)
        {
            if (hasStream) world.Write(writer).Varint(stream).Varint(settled);
            else default(Identity).Write(writer).Varint(0).Varint(0);
        }

        /// <summary>Returns the stream's ID.</summary>
        public ulong RestorePlace(Reader reader)
        {
            (world, stream, Settled) = (new Identity(reader), reader.Varint(), reader.Varint());
            return stream;
        }

        public void SaveOwners(Writer writer, bool hasStream) =>
            writer.Varint(hasStream ? owner : 0).List(leftStreams, it => it.World.Write(writer).Varint(it.Stream).Varint(it.Owner));

        public void RestoreOwners(Reader reader)
        {
            owner = reader.U32();
            leftStreams.AddRange(reader.List(r => (new Identity(r), r.Varint(), r.U32())));
        }

        /// <summary>The Hello's `resume`.</summary>
        public void WriteResume(Writer writer, ulong acknowledged, ulong? offset, string token)
        {
            (IsSwitching, playerSent) = (false, Tokens.PlayerHash(token));
            fencing = stream == 0 ? leftStreams.Find(left => left.Owner == playerSent) : default;
            (Identity World, ulong Stream, uint) named = stream == 0 ? fencing : (world, stream, owner);
            writer.Bool(named.Stream != 0);
            if (named.Stream == 0) return;
            named.World.Write(writer).Varint(named.Stream).Varint(acknowledged).Bool(offset != null);
            if (offset != null) writer.Varint(offset.Value);
        }

        private bool EndFencing() => leftStreams.RemoveAll(left => left.Stream == fencing.Stream && left.World == fencing.World) > 0;

        /// <summary>The Hello's stream cannot be had.</summary>
        public void Refused(bool hasCallOnItsWay)
        {
            EndFencing();
            if (stream != 0 && owner != 0 && owner != playerSent && hasCallOnItsWay) leftStreams.Add((world, stream, owner));
            if (leftStreams.Count > LeftStreamsMax) leftStreams.RemoveAt(0);
        }

        public void Lose() => (world, stream, nextSequence, Settled, evictions, isOlder) = (default, 0, 0, 0, 0, false);

        /// <summary>Throws unless the Welcome fits this stream.</summary>
        public void Check(Welcome welcome)
        {
            bool isSame = stream == 0 || world == welcome.World && stream == welcome.Stream;
            bool isSound = Math.Max(Settled, welcome.Acknowledged) < welcome.NextSequence
                && welcome.Gaps.All(gap => gap.First <= gap.Last && gap.Last < welcome.NextSequence);
            if (!isSame || !isSound) throw Ending.Broken("the Welcome is for another stream, or has forgotten outcomes");
        }

        /// <param name="highest">The highest number of a pending call.</param>
        public void Welcomed(Welcome welcome, ulong highest)
        {
            if (EndFencing()) evictions = EvictionsMax;
            if (!IsSwitching) signIn ??= welcome.SignedInAt;
            isOlder = !IsLeaving && signIn < welcome.SignedInAt;
            (owner, shutOuts) = (welcome.Token == null ? playerSent : Tokens.PlayerHash(welcome.Token), 0);
            (world, stream, Epoch, Player) = (welcome.World, welcome.Stream, welcome.Mark, IsSwitching ? null : welcome.Identity);
            (Settled, Expected, gaps) = (Math.Max(Settled, welcome.Acknowledged), welcome.Acknowledged + 1, new(welcome.Gaps));
            nextSequence = Math.Max(welcome.NextSequence, highest + 1);
        }

        /// <summary>After a Welcome: whether the world has let this outcome go.</summary>
        public bool HasForgotten(ulong sequence) => sequence <= Settled || gaps.Any(gap => gap.First <= sequence && sequence <= gap.Last);

        /// <summary>An outcome has come. Moves past it, and past the gap behind it. Returns false for a repeat.</summary>
        public bool Advance(ulong sequence, ulong? firstUnsent)
        {
            if (sequence != Expected || sequence >= (firstUnsent ?? nextSequence)) throw Ending.Broken($"outcome {sequence} is out of turn");
            bool isNew = sequence > Settled;
            ulong through = gaps.Count > 0 && gaps.Peek().First == sequence + 1 ? gaps.Dequeue().Last : sequence;
            (Expected, Settled) = (through + 1, Math.Max(Settled, through));
            return isNew;
        }
    }
}
