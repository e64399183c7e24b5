using System;
using System.Threading;

namespace Worldkeep.Tests
{
    /// <summary>Stops the SDK's clock, so that a busy machine's pause does not use up a patience of one second.</summary>
    internal sealed class StoppedClock : IDisposable
    {
        /// <summary>A client that waits for the clock must fail its test, and not hang.</summary>
        private readonly Timer restart = new Timer(_ => Clock.Watch.Start(), null, 60_000, Timeout.Infinite);

        public StoppedClock() => Clock.Watch.Stop();

        public void Dispose()
        {
            restart.Dispose();
            Clock.Watch.Start();
        }
    }
}
