# What had become slower in 0.4.0

[Its figures](figures-of-0.4.0.md#what-the-other-benchmarks-leave-open) left three suspects. One was a bug of [the writer's logins](bugs/logins-of-one-player-hold-the-writer.md).
