using System;
using System.Linq;
using System.Reflection;

namespace Worldkeep.Tests
{
    /// <summary>Runs every public method of each class whose name ends in `Tests`. A test framework would need NuGet.</summary>
    internal static class Check
    {
        public static bool RunAll()
        {
            var tests = typeof(Check).Assembly.GetTypes().Where(type => type.Name.EndsWith("Tests"))
                .SelectMany(type => type.GetMethods(BindingFlags.Public | BindingFlags.Static));
            return tests.Count(test => !Passes(test)) == 0;
        }

        private static bool Passes(MethodInfo test)
        {
            try
            {
                test.Invoke(null, null);
                Console.WriteLine($"ok    {test.Name}");
                return true;
            }
            catch (TargetInvocationException error)
            {
                Console.WriteLine($"FAIL  {test.Name}: {error.InnerException}");
                return false;
            }
        }

        public static void Equal<T>(T expected, T actual)
        {
            if (!Equals(expected, actual)) throw new Exception($"expected {expected}\n but got {actual}");
        }

        public static T Throws<T>(Action action) where T : Exception
        {
            try
            {
                action();
            }
            catch (T error)
            {
                return error;
            }
            throw new Exception($"there was no {typeof(T).Name}");
        }
    }
}
