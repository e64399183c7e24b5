using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The client's stream of requests.</summary>
    /// <remarks>
    /// A request keeps its sequence number from the moment that it may have been sent, and is sent again under that number
    /// until its outcome arrives, so it runs at most once. Numbers are given out only after a node has said where the stream
    /// stands: a save may be older than the stream.
    ///
    /// Two clients that share a save can give one number to two requests. So a request also has a mark, the epoch of the
    /// connection that numbered it, and takes only an outcome with that mark.
    /// </remarks>
    internal sealed class Requests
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
        /// <summary>The results that surely get no call refused. The world counts a little more for each.</summary>
        private const int RoomForResults = 480 << 10;
        private const int ResultBytesMax = 16 << 10;
        /// <summary>A world that is short of memory holds a request until earlier outcomes are acknowledged.</summary>
        private const double Stall = 1000;
        private static readonly byte[] SaveSignature = Reader.Utf8.GetBytes("worldkeep save 2");

        /// <summary>How often another connection has taken the stream over.</summary>
        private int evictions;
        /// <summary>The `SignedInAt` of this client's first Welcome since it was made, had stopped or switched players.</summary>
        private ulong? signIn;
        /// <summary>Whether another client has signed in on the stream since.</summary>
        private bool isOlder;
        /// <summary>The evictions since the last Welcome.</summary>
        private int shutOuts;
        private readonly bool manualAcknowledge;
        private readonly ServerClock clock;
        /// <summary>Those that have a number come first.</summary>
        private readonly List<Request> pending = new List<Request>();
        /// <summary>
        /// Finished requests, in order, whose outcomes the game may have yet to take. Saves keep those, and they are not
        /// acknowledged. It is empty unless the game acknowledges by hand.
        /// </summary>
        private readonly List<Request> unseen = new List<Request>();
        private Request lastFinished;
        /// <summary>
        /// The game may never take the outcomes from `Acknowledged` up to here, so they are acknowledged for it once they hold a
        /// request up, or would get it refused.
        /// </summary>
        private ulong forgettable;
        /// <summary>The unacknowledged outcomes, if the game acknowledges by hand.</summary>
        private KeptOutcomes kept = new();
        /// <summary>Those among the outcomes that this connection has yet to bring.</summary>
        private Queue<(ulong First, ulong Last)> gaps = new();
        /// <summary>The `Acknowledged` that the node has been told.</summary>
        private ulong told;
        private Identity world;
        /// <summary>0 for none.</summary>
        private ulong stream;
        /// <summary>0 until a node has welcomed this process on the stream.</summary>
        private ulong nextSequence;
        /// <summary>That of the latest Welcome.</summary>
        private ulong epoch;
        /// <summary>
        /// Whose the token is, if a node has said so. Until then calls get no number, so the stream holds only those of its owner.
        /// </summary>
        private Identity? identity;
        /// <summary>Whether the token has become another player's since the latest Hello.</summary>
        private bool hasSwitched;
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
        /// <summary>How many of `pending` need no sending on this connection.</summary>
        private int sent;

        public Requests(bool manualAcknowledge, ServerClock clock) => (this.manualAcknowledge, this.clock) = (manualAcknowledge, clock);

        public Catalog Catalog { get; private set; }

        public int Count => pending.Count;

        public Request FirstUnsent => sent < pending.Count ? pending[sent] : null;

        public Request Newest => pending[pending.Count - 1];

        /// <summary>What the world may forget. It follows `Settled`, unless the game moves it by hand.</summary>
        public ulong Acknowledged { get; private set; }

        /// <summary>Every outcome up to here has been reported.</summary>
        public ulong Settled { get; private set; }

        /// <summary>The outcome that this connection brings next.</summary>
        public ulong Expected { get; private set; }

        /// <summary>
        /// While so many calls are pending, new ones get no number. They can then be refused here, which costs the world
        /// nothing.
        /// </summary>
        public uint? Limit { get; private set; }

        /// <summary>Returns whether the stream is to be given up, although calls may depend on it.</summary>
        public bool Evicted()
        {
            (evictions, shutOuts) = (evictions + 1, (shutOuts + 1) % ShutOutsMax);
            if (shutOuts > 0) return false;
            foreach (var request in pending.Where(request => request.HasNumber))
            {
                request.MayHaveRun |= request.SavedOn != null;
                if (request.MayHaveRun && request.HasOwnId && !request.IsIdTaken)
                    request.MarkToLookUp = request.Mark;
            }
            return true;
        }

        /// <summary>After a Welcome. Each of those calls keeps its place by a cancellation, once it has its answer.</summary>
        public void LookUpLeft(Questions questions)
        {
            foreach (var request in pending.Where(request => request.MarkToLookUp != null && !request.IsLookupAsked))
            {
                request.IsLookupAsked = true;
                questions.LookUp(
                    request.FormerId,
                    found => request.TakeFound(found.OutcomeMarked),
                    _ => request.IsLookupAsked = false);
            }
        }

        /// <summary>Whether the stream is to be left to another client, so that new calls wait for a new one.</summary>
        private bool IsLeaving => evictions >= (isOlder ? OlderEvictionsMax : EvictionsMax);

        /// <summary>It is null if the next Hello is a sign-in.</summary>
        public ulong? SignedInAt => signIn;

        /// <summary>For the Hello.</summary>
        public uint SignInId { get; private set; } = 1 + (uint)(Guid.NewGuid().GetHashCode() & int.MaxValue);

        /// <summary>Whether to wait before taking the stream back, so that a newer client can finish its calls and leave.</summary>
        public bool GivesWay => isOlder && evictions > EvictionsMax;

        public void SignOut() => (signIn, SignInId) = (null, SignInId + 1);

        public bool MayNumber => nextSequence != 0 && identity != null && !IsLeaving;

        public Identity World => world;

        /// <summary>Whether it is leaving, and no call depends on the stream any more.</summary>
        public bool MustLeaveNow => IsLeaving && Oldest?.HasNumber != true;

        /// <summary>
        /// Whether it needs a connection that is made with the present token. Nothing more is then asked as the last player.
        /// </summary>
        public bool IsSwitching => hasSwitched;

        /// <summary>Whether it is switching, and no outcome is still to come on this connection.</summary>
        public bool MustSwitchNow => IsSwitching && sent == 0;

        /// <summary>The last player's limit is not the next one's.</summary>
        private bool IsLimited => Limit != null && !hasSwitched;

        /// <summary>Calls finish in order, so one without a number waits for those before it.</summary>
        public bool HasOneToRefuse => IsLimited && Oldest?.HasNumber == false;

        private Request Oldest => pending.Count > 0 ? pending[0] : null;

        /// <summary>The token is now another player's, or may be.</summary>
        public void SwitchPlayer()
        {
            SignOut();
            (identity, hasSwitched) = (null, true);
            // No node has said whose these are, and none will.
            foreach (var request in pending.Where(request => request.Owner == null && !request.HasNumber)) request.Cancel();
        }

        public void Acknowledge()
        {
            DropTaken();
            kept.Release(unseen.Count == 0 ? null : new(unseen.Where(it => it.MustBeTaken).Select(it => it.Id.Sequence)));
            Acknowledged = Math.Max(Acknowledged, Releasable(request => request.Id.Sequence > Acknowledged));
            forgettable = LastBeforeUnseen(request => request.MustBeTaken);
        }

        /// <summary>Nobody will ask for the outcomes up to here once the game has recorded those that it has had.</summary>
        private ulong Releasable(Predicate<Request> counts) => Math.Min(LastBeforeUnseen(counts), kept.LastBeforeSpared(Acknowledged));

        /// <summary>How many milliseconds after the last request or acknowledgement an acknowledgement is due.</summary>
        public double AcknowledgementDelay => Acknowledged > told
            ? sent > 0 ? Stall : Session.HeartbeatPeriod
            : sent > 0 && kept.HasUnwanted(told) ? Stall
            : sent > 0 && forgettable > told ? Session.HeartbeatPeriod : double.PositiveInfinity;

        /// <summary>
        /// Requests that wait although all else is acknowledged may be waiting for the outcomes that nobody wants, and after those
        /// for what is forgettable.
        /// </summary>
        public void WriteAcknowledgement(Writer writer)
        {
            if (sent > 0 && kept.HasUnwanted(Acknowledged))
            {
                Acknowledged = kept.FreeUnwanted(Acknowledged);
                kept.WriteDiscard(writer, Acknowledged);
            }
            else if (sent > 0 && Acknowledged == told) Acknowledged = Math.Max(Acknowledged, forgettable);
            writer.Start(ClientMessage.Acknowledge).Varint(told = Acknowledged).End();
        }

        private void DropTaken() => unseen.RemoveAll(request => request.IsTaken);

        private ulong LastBeforeUnseen(Predicate<Request> counts) =>
            unseen.Find(request => request.HasNumber && counts(request))?.Id.Sequence - 1 ?? Settled;

        /// <summary>A handler is about to be told of the request that has just finished.</summary>
        public void HandOver() => lastFinished.IsTaken = true;

        public void UseCatalog(Catalog catalog)
        {
            Catalog = catalog;
            foreach (var request in pending) Adapt(request, catalog);
        }

        public void Predict(Predicted rows)
        {
            for (int at = 0; at < pending.Count; at++) pending[at].Prediction?.Invoke(rows);
        }

        /// <summary>A snapshot comes before the outcomes of the calls that it shows, so it may show any that were sent.</summary>
        public void DropSentPredictions()
        {
            for (int at = 0; at < sent; at++) pending[at].Prediction = null;
        }

        public void Push(Request request)
        {
            request.Owner = identity;
            Adapt(request, Catalog);
            if (pending.Count == 0 || pending[pending.Count - 1].HasNumber) Number(request, pending.Count);
            pending.Add(request);
        }

        private void Number(Request request, int position)
        {
            if (!MayNumber || position >= Limit) return;
            (request.Id, request.Mark) = (new RequestId(stream, nextSequence++), epoch);
        }

        /// <summary>If it is lifted, the calls that have not been refused by now are sent after all.</summary>
        public void SetLimit(uint? limit)
        {
            bool isLifted = Limit != null && limit == null;
            Limit = limit;
            if (isLifted) NumberHeld();
        }

        /// <summary>As far as the limit allows.</summary>
        public void NumberHeld()
        {
            for (int at = 0; at < pending.Count; at++)
            {
                if (!pending[at].HasNumber) Number(pending[at], at);
            }
        }

        public Outcome NextRefused()
        {
            if (!HasOneToRefuse) return null;
            if (Oldest.Intent == Intent.Run) Oldest.Intent = Intent.ReportOverloaded;
            return FinishOldest(WireOutcome.Refused(Refusal.Cancelled));
        }

        public byte[] Save(HistoryMark? history)
        {
            foreach (var request in pending)
            {
                request.WasSaved = true;
                if (request.HasNumber) request.SavedOn ??= DateTime.UtcNow;
                // A restart could not find its outcome, so it must not run.
                else if (IsLimited && request.Intent == Intent.Run) request.Intent = Intent.ReportOverloaded;
            }
            DropTaken();
            var requests = unseen.Concat(pending).OrderBy(request => !request.HasNumber).ToArray();
            var writer = new Writer().Raw(SaveSignature);
            // The next number of a stream that is being left may be that of a call which ended as unknown.
            bool hasStream = stream != 0 && (!IsLeaving || requests.Any(request => request.HasNumber));
            if (!hasStream) default(Identity).Write(writer).Varint(0).Varint(0);
            else world.Write(writer).Varint(stream).Varint(Releasable(_ => true));
            HistoryMark.Write(writer, history).List(requests, request => request.Save(writer));
            foreach (var call in requests.Where(request => !request.IsPublish)) call.SaveLaterPart(writer, clock);
            writer.Varint(hasStream ? owner : 0).List(leftStreams, left => left.World.Write(writer).Varint(left.Stream).Varint(left.Owner));
            return writer.ToArray();
        }

        /// <summary>Returns the save's history.</summary>
        public HistoryMark? Restore(byte[] save)
        {
            var reader = new Reader(save);
            if (!reader.Raw(SaveSignature.Length).SequenceEqual(SaveSignature))
                throw new DecodeException("it does not start like one");
            (world, stream) = (new Identity(reader), reader.Varint());
            Settled = Acknowledged = reader.Varint();
            var history = HistoryMark.Read(reader);
            pending.AddRange(reader.List(r => Request.Restore(r, stream)));
            if (reader.Left > 0) pending.FindAll(request => !request.IsPublish).ForEach(call => call.RestoreLaterPart(reader));
            if (reader.Left > 0)
            {
                owner = reader.U32();
                leftStreams.AddRange(reader.List(r => (new Identity(r), r.Varint(), r.U32())));
            }
            reader.Finish();
            return history;
        }

        /// <summary>The Hello's `resume`.</summary>
        public void WriteResume(Writer writer, ulong? offset, string token)
        {
            (hasSwitched, playerSent) = (false, Tokens.PlayerHash(token));
            fencing = stream == 0 ? leftStreams.Find(left => left.Owner == playerSent) : default;
            (Identity World, ulong Stream, uint) named = stream == 0 ? fencing : (world, stream, owner);
            writer.Bool(named.Stream != 0);
            if (named.Stream == 0) return;
            named.World.Write(writer).Varint(named.Stream).Varint(Acknowledged).Bool(offset != null);
            if (offset != null) writer.Varint(offset.Value);
        }

        private bool EndFencing() => leftStreams.RemoveAll(left => left.Stream == fencing.Stream && left.World == fencing.World) > 0;

        /// <summary>
        /// The Hello's stream cannot be had. `isGone` if a node has said so, as it also does to another player. Each call that
        /// may have run there keeps its place on the next stream by a cancellation, so it finishes only once the cache shows
        /// what it did.
        /// </summary>
        public void StreamRefused(bool isGone)
        {
            // Unless the stream has expired, a twin may have run a saved call, however new the save is.
            foreach (var request in pending.Where(request => !request.MayHaveRun && request.SavedOn != null))
            {
                if (!isGone || identity == null) request.ReportUnknown();
            }
            EndFencing();
            if (stream != 0 && owner != 0 && owner != playerSent && Oldest?.MayHaveRun == true) leftStreams.Add((world, stream, owner));
            if (leftStreams.Count > LeftStreamsMax) leftStreams.RemoveAt(0);
            foreach (var request in pending.TakeWhile(request => request.IsInDoubt))
            {
                request.MayHaveRun = true;
                request.ReportUnknown();
            }
            LoseStream();
        }

        public void Welcomed(Welcome welcome)
        {
            if (stream == 0) (world, stream) = (welcome.World, welcome.Stream);
            ulong settled = Math.Max(Settled, welcome.Acknowledged);
            bool hasSoundGaps = welcome.Gaps.All(gap => gap.First <= gap.Last && gap.Last < welcome.NextSequence);
            if (world != welcome.World || stream != welcome.Stream || welcome.NextSequence <= settled || !hasSoundGaps)
                throw Ending.Broken("the Welcome is for another stream, or has forgotten outcomes");
            // The node finds an erased outcome only up to the Hello's `settled`, and a save's may be lower.
            var toSend = pending.Where(request => request.Id.Sequence >= welcome.NextSequence);
            if (toSend.Where((request, at) => request.Id.Sequence != welcome.NextSequence + (ulong)at).Any())
                throw new ConnectionException(EndReason.OtherWorld, "the world has lost an outcome");
            if (EndFencing()) evictions = EvictionsMax;
            if (!hasSwitched) signIn ??= welcome.SignedInAt;
            isOlder = !IsLeaving && signIn < welcome.SignedInAt;
            (owner, shutOuts) = (welcome.Token == null ? playerSent : Tokens.PlayerHash(welcome.Token), 0);
            (Settled, Acknowledged, Expected) = (settled, Math.Max(Acknowledged, welcome.Acknowledged), welcome.Acknowledged + 1);
            (told, gaps, kept.OwesDiscard) = (welcome.Acknowledged, new(welcome.Gaps), true);
            (epoch, identity) = (welcome.Mark, hasSwitched ? null : welcome.Identity);
            nextSequence = Math.Max(welcome.NextSequence, (pending.FindLast(request => request.HasNumber)?.Id.Sequence ?? 0) + 1);
            foreach (var request in pending)
            {
                request.Owner ??= identity;
                if (identity != null && request.Owner != identity) request.Cancel();
                if (!request.HasNumber) continue;
                // A client with the same save may have sent it.
                request.MayHaveRun |= request.Id.Sequence < welcome.NextSequence;
                ulong? marked = welcome.MarkOfOutcome(request.Id.Sequence);
                bool isLater = marked == Request.LaterMark(request.Mark);
                if (request.HasOwnId) request.IsLaterVersion = isLater;
                // Any twin's connection came after the stream's first.
                request.IsIdTaken = marked is ulong mark && !isLater
                    && (request.Mark == 0 ? mark != 1 && epoch > 2 : mark != request.Mark);
            }
            sent = pending.Count(request => request.HasNumber && request.Id.Sequence < welcome.NextSequence);
            NumberHeld();
        }

        /// <summary>After a Welcome: whether a request's outcome was let go since its save.</summary>
        public bool HasForgotten => pending.Exists(request => request.HasNumber && request.Id.Sequence is var at
            && (at <= Settled || gaps.Any(gap => gap.First <= at && at <= gap.Last)));

        /// <summary>
        /// After a snapshot or an outcome: the next request whose outcome was let go since its save. They are taken one by one, so
        /// that a save that is made on hearing of one still holds the others.
        /// </summary>
        public Outcome NextForgotten()
        {
            if (Oldest?.HasNumber != true || Oldest.Id.Sequence > Settled) return null;
            sent--;
            return FinishOldest(WireOutcome.Unknown);
        }

        /// <summary>Writes the next request that the window has room for.</summary>
        public bool WriteNext(Writer writer, Subscriptions subscriptions, Catalog catalog, out ulong sequence)
        {
            var request = FirstUnsent;
            sequence = request == null ? 0 : request.Id.Sequence;
            if (request?.HasNumber != true || request.MarkToLookUp != null || request.AwaitsClock(clock)) return false;
            if (subscriptions.HoldsUp(request, catalog) || !MakeRoomFor(sequence)) return false;
            kept.WriteDiscard(writer, Acknowledged);
            sent++;
            Adapt(request, catalog);
            request.MayHaveRun = true;
            bool isCall = request is { Intent: Intent.Run, IsPublish: false, Body: not null };
            var target = isCall ? ChooseVersion(request, catalog) : null;
            ulong mark = isCall && request.IsLaterVersion ? Request.LaterMark(request.Mark) : request.Mark;
            bool isMarked = mark != 0 && mark != epoch;
            writer.Start(ClientMessage.Request).Varint(request.Id.Sequence).Varint(told = Acknowledged).Bool(isMarked);
            if (isMarked) writer.Varint(mark);
            if (request.Body == null || request.Intent != Intent.Run)
                writer.Count((int)RequestAction.Refuse).Count((int)Refusal.Cancelled);
            else if (request.IsPublish) writer.Count((int)RequestAction.Publish).Raw(request.Body);
            else WriteCall(writer, request, target);
            writer.End();
            return true;
        }

        /// <summary>Whether the next request is a call that this schema lacks, or whose arguments or results do not fit it.</summary>
        public bool IsNextUnknownTo(Catalog catalog) => FirstUnsent is { Intent: Intent.Run, IsPublish: false, Body: not null } request
            && VersionFor(request, catalog)?.Serves(request.Body) != true;

        /// <summary>It is found for each attempt, since a publish may come between two.</summary>
        private static Target VersionFor(Request request, Catalog catalog) =>
            catalog?.WithId(request.Signature, request.Target?.Id)
            ?? catalog?.AnsweringIn(request.Signature, request.Target?.Types ?? request.Signature);

        private static Target ChooseVersion(Request request, Catalog catalog)
        {
            var target = VersionFor(request, catalog);
            if (target != null) target = catalog.Taking(target, request.Signature, request.Body);
            var later = target != null && !request.IsRestored ? catalog.LaterThan(target, request.Signature, request.Body) : null;
            (request.Target, request.IsLaterVersion) = (target ?? request.Target, later != null);
            return later ?? target;
        }

        private void WriteCall(Writer writer, Request request, Target target)
        {
            byte[] arguments = target?.Convert(request.Body);
            long? expires = request.Expires(clock);
            writer.Count((int)(expires == null ? RequestAction.Call : RequestAction.ExpiringCall));
            writer.Varint(arguments == null ? Catalog.NoSuchCall : target.Id).Bytes(arguments ?? request.Body);
            if (expires is long time) writer.Zigzag(time);
        }

        private bool MakeRoomFor(ulong sequence)
        {
            long toCome = (long)(sequence - 1 - Settled);
            Acknowledged = kept.MakeRoomFor(toCome + 1, Acknowledged);
            if (!kept.HasRoomFor(toCome + 1)) return false;
            // What is forgettable must get no call refused, and that includes the calls that this process does not know. So
            // meanwhile a request waits until the results before it would fit at their largest.
            bool hasForgettable = forgettable > Acknowledged || toCome > sent;
            if (hasForgettable && kept.Bytes + toCome * ResultBytesMax > RoomForResults) return false;
            // Until now saves have kept them, so that a restart could at least report them as unknown.
            ulong tooOld = sequence - Math.Min(sequence, Wire.RequestsInFlightMax);
            if (unseen.Count > 0 && tooOld > LastBeforeUnseen(_ => true)) DropUnseen(tooOld);
            return true;
        }

        private void DropUnseen(ulong last) =>
            unseen.RemoveAll(request => !request.MustBeTaken && request.Id.Sequence <= last && !kept.Contains(request.Id.Sequence));

        /// <summary>A call that may have an outcome in the version that it has asked for only learns how that has grown.</summary>
        private static void Adapt(Request request, Catalog catalog) => request.Target = request.MayHaveRun || request.SavedOn != null
            ? catalog?.WithId(request.Signature, request.Target?.Id) ?? request.Target
            : catalog?.Current(request.Signature);

        /// <summary>Throws unless this is the outcome that comes next.</summary>
        public void CheckTurn(ulong sequence)
        {
            ulong firstUnsent = sent < pending.Count && pending[sent].HasNumber ? pending[sent].Id.Sequence : nextSequence;
            if (sequence != Expected || sequence >= firstUnsent) throw Ending.Broken($"outcome {sequence} is out of turn");
        }

        /// <summary>Returns null for a repeat, and for a request that an earlier process made after its save.</summary>
        public Outcome Settle(ulong sequence, WireOutcome outcome)
        {
            CheckTurn(sequence);
            bool isRepeat = sequence <= Settled;
            ulong through = gaps.Count > 0 && gaps.Peek().First == sequence + 1 ? gaps.Dequeue().Last : sequence;
            (Expected, Settled) = (through + 1, Math.Max(Settled, through));
            bool isOwn = Oldest?.Id.Sequence == sequence;
            if (!manualAcknowledge) Acknowledged = Settled;
            else if (!isRepeat) kept.Add(sequence, outcome, isOwn ? Oldest.WantedBy : WantedBy.AnotherClient);
            if (!isOwn)
            {
                if (!isRepeat && sequence == Math.Max(forgettable, Acknowledged) + 1) forgettable = through;
                return null;
            }
            sent--;
            return FinishOldest(outcome);
        }

        /// <summary>The rows by which the game chose its calls may have been erased, so none of them is to run.</summary>
        public void HistoryLost()
        {
            foreach (var request in pending)
            {
                if (request.HasNumber) request.ReportUnknown();
                else request.Cancel();
            }
        }

        /// <summary>Gives the stream up. The requests wait for a new one.</summary>
        public void LoseStream()
        {
            foreach (var request in pending) (request.Id, request.SavedOn) = (default, null);
            foreach (var request in unseen)
            {
                request.ReportUnknown();
                request.Id = default;
            }
            (kept, isOlder) = (new KeptOutcomes(), false);
            (world, stream, nextSequence, sent, Settled, Acknowledged, forgettable, evictions) = (default, 0, 0, 0, 0, 0, 0, 0);
        }

        private Outcome FinishOldest(WireOutcome outcome)
        {
            var request = lastFinished = pending[0];
            pending.RemoveAt(0);
            if (manualAcknowledge && (request.Label != 0 || request.WasSaved)) unseen.Add(request);
            return request.Finish(outcome);
        }

        public void NoteReadingAhead() => pending.ForEach(request => request.HasReadAhead = true);

        public void CancelAll() => pending.ForEach(request => request.Cancel());

        /// <summary>
        /// Lets go of those who wait. A call that they were told of no outcome for must not run later, so it is cancelled. It
        /// stays pending, for a save or a reconnect to tell whether a copy had got through.
        /// </summary>
        public void Stop(ConnectionException error)
        {
            SignOut();
            foreach (var request in pending)
            {
                if (request.Settle != null || error.Reason == EndReason.Closed) request.Cancel();
                request.Settle?.Invoke(null, error);
            }
        }
    }
}
