using System;
using System.Collections;

namespace Worldkeep
{
    // Takes the steps that a connection has decoded, on the game's thread.
    internal sealed partial class Session
    {
        /// <summary>The block that is being staged.</summary>
        private IEnumerator staging;
        /// <summary>As of the last block.</summary>
        private bool watchesEvents;
        /// <summary>Whether the rows are the last player's, or those of a history that was erased.</summary>
        private bool isCacheStale;
        /// <summary>The Goodbye went before the Welcome came. The node may then send no schema, so nothing that it sends is read.</summary>
        private bool isLeftUnwelcomed;

        /// <summary>Takes at least one step if there is any, and goes on until the deadline.</summary>
        public void TakeSteps(double deadline)
        {
            var taken = link;
            try
            {
                while (link != null && wish == Wish.None && !Callbacks.HasThrown && TakeStep())
                {
                    Callbacks.RunDeferred();
                    double now = Clock.Now;
                    if (phase != Phase.Closing) heardAt = now;
                    if (now >= deadline) break;
                }
            }
            catch (Exception error)
            {
                Lose(Ending.OfReading(error));
            }
            taken?.StepsTaken();
        }

        private bool TakeStep()
        {
            if (isLeftUnwelcomed)
            {
                while (link.Decoder.Steps.TryDequeue(out _)) { }
                return link.HasEnded ? throw Ending.Closed() : false;
            }
            if (staging != null)
            {
                if (!staging.MoveNext()) staging = null;
                return true;
            }
            if (!link.Decoder.Steps.TryDequeue(out var step)) return false;
            switch (step.Kind)
            {
                case StepKind.Rows:
                    var feed = (TableFeed)step.Subject;
                    feed.Stage(Cache.Staged(feed.Shape.Name), (int)step.Number);
                    break;
                case StepKind.Transaction: CommitTransaction(step.Number, step.Millis, step.Tag, (WireOutcome)step.Subject); break;
                case StepKind.Outcome:
                    var outcome = (WireOutcome)step.Subject;
                    if (outcome.Offset > Cache.Offset) throw Ending.Broken("a call's result came before its changes");
                    Report(Settle(step.Number, outcome));
                    ReportForgotten();
                    break;
                case StepKind.Progress: Cache.Offset = Math.Max(Cache.Offset, step.Number); break;
                case StepKind.Block: staging = ApplyBlock((Block)step.Subject); break;
                default: ((Action<Session>)step.Subject)(this); break;
            }
            return true;
        }

        private void CommitTransaction(ulong offset, ulong millis, byte[] tag, WireOutcome own)
        {
            var call = own == null ? null : Settle(Requests.Stream.Expected, own);
            Cache.Commit(offset);
            client.RaiseUpdated(new Update(UpdateCause.Transaction, offset, millis, tag, call?.Offset == null ? null : call));
            Cache.Reset();
            Report(call);
            if (own != null) ReportForgotten();
        }

        private IEnumerator ApplyBlock(Block block)
        {
            if (block.Offset < Cache.Offset) throw Ending.Broken("a block is out of order");
            if (!block.IsSnapshot) Subscriptions.ExpectBlock();
            foreach (object step in Cache.StageBlock(block)) yield return step;
            bool lacksEvents = block.IsSnapshot && watchesEvents && !block.HasAllEvents
                || Subscriptions.MayBeOvertaken(block, Requests.Catalog);
            watchesEvents = Array.Exists(block.Shapes, shape => shape.HoldsEvents);
            Cache.Commit(block.Offset, block);
            if (block.IsSnapshot)
            {
                Requests.Pending.DropSentPredictions();
                GoLive();
            }
            var (leftOut, restored) = Subscriptions.BlockApplied(block);
            client.RaiseUpdated(new Update(block.IsSnapshot ? UpdateCause.Snapshot : UpdateCause.Queries, block.Offset, block.Millis,
                Array.Empty<byte>(), null, lacksEvents));
            Cache.Reset();
            client.RaiseQueryNews(leftOut, restored);
            ReportForgotten();
        }

        /// <summary>It waits until no connection brings more rows.</summary>
        private void EmptyStaleCache()
        {
            if (!isCacheStale || phase > Phase.Opening) return;
            (isCacheStale, isResumable, history) = (false, false, History);
            if (Cache.Offset == 0) return;
            Cache.RemoveAllRows();
            client.RaiseUpdated(new Update(UpdateCause.Snapshot, 0, 0, Array.Empty<byte>(), null));
            Cache.Reset();
        }

        private Outcome Settle(ulong sequence, WireOutcome wire)
        {
            var outcome = Requests.Settle(sequence, wire);
            uploads.Answered(Clock.Now, sequence);
            // A handshake is also slow if the node was busy then, so a quick call lowers the patience.
            if (calledAt is double at) linkPatience = Math.Min(linkPatience, RoundTripsOfPatience * (Clock.Now - at));
            (calledAt, mayTimeCall) = (null, Requests.Pending.Count == 0);
            return outcome;
        }

        /// <summary>
        /// Whoever waits for the call hears of it before the next one finishes, so that a save of theirs still holds that.
        /// </summary>
        private bool Report(Outcome outcome)
        {
            if (outcome == null) return false;
            client.RaiseFinished(outcome);
            Callbacks.RunDeferred();
            return true;
        }

        private void ReportForgotten()
        {
            while (Report(Requests.NextForgotten())) { }
        }

        public void Welcomed(Welcome welcome)
        {
            ServerClock.Welcomed(Clock.Now, welcome.Time, (welcome.Features & Wire.ClockFeature) != 0);
            if (Requests.Stream.SignedInAt == null) ServerClock.NoteSignIn(Clock.Now);
            Requests.Welcomed(welcome);
            Requests.LookUpLeft(Questions);
            EnterTerm(welcome.Term);
            isResumable &= welcome.Build == nodeBuild;
            nodeBuild = welcome.Build;
            (Identity, hasAskedForToken) = (welcome.Identity, false);
            if (token == tokenSent) token = welcome.Token ?? token;
            // Such a call must finish after its changes, and only a snapshot is known to have them.
            if (isResumable && Requests.Pending.HasForgotten)
            {
                isResumable = false;
                throw new ConnectionException(EndReason.Dropped, "an outcome is gone, so the cache needs a snapshot");
            }
            Enter(Phase.Syncing);
            if (!isArriving) client.RaiseConnected();
        }

        public void Resumed(Shape[] shapes)
        {
            if (!isResumable || !Cache.HasShapes(shapes))
                throw Ending.Broken("the session was resumed with other tables than it had");
            bool hasMoved = isArriving;
            GoLive();
            if (!hasMoved) client.RaiseResumed();
        }

        public void EnterTerm(ulong term) => history = new HistoryMark(term, history?.Offset ?? 0);

        public void TakeAnswer(RowsAnswer rows)
        {
            // The cache may be behind the answer.
            if (history is HistoryMark known) history = new HistoryMark(known.Term, Math.Max(known.Offset, rows.Offset));
            Questions.Answer(rows);
        }

        private void GoLive()
        {
            (isResumable, isArriving, renewal) = (true, false, default);
            if (phase != Phase.Syncing) return;
            Enter(Phase.Live);
            Dialer.Live(Clock.Now);
        }
    }
}
