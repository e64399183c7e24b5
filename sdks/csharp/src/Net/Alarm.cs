using System;
using System.Threading;

namespace Worldkeep
{
    /// <summary>Wakes one thread at a time of <see cref="Clock"/>. A `Timer` would wait its turn behind the game's tasks.</summary>
    internal sealed class Alarm
    {
        private readonly object gate = new object();
        private double due = double.PositiveInfinity;

        /// <summary>An earlier time stands, since waking early costs less than telling the thread of each datagram.</summary>
        public void RingBy(double time)
        {
            lock (gate)
            {
                if (time >= due) return;
                due = time;
                Monitor.Pulse(gate);
            }
        }

        /// <summary>Returns when it rings, and leaves it unset.</summary>
        public void Wait()
        {
            lock (gate)
            {
                for (double left; (left = due - Clock.Now) > 0;) Monitor.Wait(gate, (int)Math.Ceiling(Math.Min(left, int.MaxValue)));
                due = double.PositiveInfinity;
            }
        }
    }
}
