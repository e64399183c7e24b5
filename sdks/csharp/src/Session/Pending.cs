using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Runtime.ExceptionServices;

namespace Worldkeep
{
    /// <summary>
    /// An answer to come. Look at <see cref="IsDone"/> each frame, or `await` it: the code after that runs inside
    /// <see cref="Client.Poll(TimeSpan)"/>, on the game's thread.
    /// </summary>
    public class Pending<T> : INotifyCompletion
    {
        private readonly Callbacks callbacks;
        private Action continuations;
        private T result;

        internal Pending(Callbacks callbacks) => this.callbacks = callbacks;

        public bool IsDone { get; private set; }

        /// <summary>
        /// A <see cref="QueryException"/>, or a <see cref="ConnectionException"/> if the client stopped first or a
        /// query's rows do not fit their type. Otherwise null.
        /// </summary>
        public Exception Error { get; private set; }

        /// <summary>Throws <see cref="Error"/> if there is one.</summary>
        public T Result
        {
            get
            {
                if (!IsDone || Error != null) throw Error ?? new InvalidOperationException("the answer has not come yet");
                OnTaken();
                return result;
            }
        }

        public bool IsCompleted => IsDone;

        public Pending<T> GetAwaiter() => this;

        public T GetResult() => Result;

        /// <summary>Runs `continuation` in the poll that brings the answer, or now if it has come.</summary>
        public void OnCompleted(Action continuation)
        {
            if (IsDone) continuation();
            else continuations += continuation;
        }

        private protected virtual void OnTaken() { }

        /// <summary>Only the first time counts.</summary>
        internal void Settle(T value, Exception error = null)
        {
            if (IsDone) return;
            (IsDone, result, Error) = (true, value, error);
            if (continuations != null) callbacks.Defer(continuations);
            continuations = null;
        }
    }

    /// <summary>
    /// Runs the game's code. What that throws is kept until the poll ends, so the client never stops halfway through a
    /// step.
    /// </summary>
    internal sealed class Callbacks
    {
        private readonly Queue<Action> deferred = new Queue<Action>();
        /// <summary>Splitting a delegate makes garbage, so it is done once for each.</summary>
        private readonly ConditionalWeakTable<Delegate, Delegate[]> split = new();
        private List<Exception> thrown;

        public bool HasThrown => thrown != null;

        public void Defer(Action actions)
        {
            foreach (Action action in actions.GetInvocationList()) deferred.Enqueue(action);
        }

        /// <summary>Each handler is called, whatever the ones before it throw.</summary>
        public void Raise<T>(Action<T> handlers, T argument)
        {
            foreach (Action<T> handler in Split(handlers)) Run(handler, argument);
        }

        public void Raise(Action handlers)
        {
            foreach (Action handler in Split(handlers)) Run(handler);
        }

        private Delegate[] Split(Delegate handlers) =>
            handlers == null ? Array.Empty<Delegate>() : split.GetValue(handlers, all => all.GetInvocationList());

        private void Run(Action handler) => Run(action => action(), handler);

        private void Run<T>(Action<T> handler, T argument)
        {
            try
            {
                handler(argument);
            }
            catch (Exception error)
            {
                (thrown ??= new List<Exception>()).Add(error);
            }
        }

        public void RunDeferred()
        {
            while (deferred.Count > 0) Run(deferred.Dequeue());
        }

        public void Rethrow()
        {
            var errors = thrown;
            thrown = null;
            if (errors != null)
                ExceptionDispatchInfo.Capture(errors.Count == 1 ? errors[0] : new AggregateException(errors)).Throw();
        }
    }
}
