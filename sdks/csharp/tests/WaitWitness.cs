using System;
using System.IO;
using System.Threading;

namespace Worldkeep.Tests
{
    /// <summary>
    /// A thread that counts how many of its naps of 10 ms one action outlasts. A nap counts if the other threads all sleep, or have
    /// used another tick of CPU time. So waiting and spinning count, and a machine that starves or pauses the process adds nothing.
    /// </summary>
    internal sealed class WaitWitness
    {
        private Thread thread;
        private volatile bool isStopped;
        /// <summary>It is odd during an action.</summary>
        private int turn;
        private int longest;

        public void Start() => (thread = new Thread(Count) { IsBackground = true }).Start();

        public void Watch(Action action)
        {
            Interlocked.Increment(ref turn);
            action();
            Interlocked.Increment(ref turn);
        }

        /// <summary>Returns the highest count of any action.</summary>
        public int Stop()
        {
            isStopped = true;
            thread.Join();
            return longest;
        }

        private void Count()
        {
            string own = File.ReadAllText("/proc/thread-self/stat").Split(' ')[0];
            var (naps, turnBefore, ticksBefore) = (0, 0, 0L);
            while (!isStopped)
            {
                Thread.Sleep(10);
                var (areAsleep, ticks) = OtherThreads(own);
                int turnNow = Volatile.Read(ref turn);
                if (turnNow != turnBefore || turnNow % 2 == 0) naps = 0;
                else if (areAsleep || ticks != ticksBefore) longest = Math.Max(longest, ++naps);
                (turnBefore, ticksBefore) = (turnNow, ticks);
            }
        }

        private static (bool AreAsleep, long Ticks) OtherThreads(string own)
        {
            var (areAsleep, ticks) = (true, 0L);
            foreach (string task in Directory.GetDirectories("/proc/self/task"))
            {
                if (Path.GetFileName(task) == own || !(Status(task) is string[] fields)) continue;
                areAsleep &= fields[0] == "S";
                ticks += long.Parse(fields[11]) + long.Parse(fields[12]);
            }
            return (areAsleep, ticks);
        }

        /// <summary>The fields after the thread's name, or null if it has ended.</summary>
        private static string[] Status(string task)
        {
            try
            {
                string line = File.ReadAllText(task + "/stat");
                return line == "" ? null : line.Substring(line.LastIndexOf(')') + 2).Split(' ');
            }
            catch (IOException)
            {
                return null;
            }
        }
    }
}
