# A relative `cache_dir` starts at the working directory

A model tester of the operator's tools found it. The flag lacked the type of the other paths, so a configuration file's value was not resolved against that file, and `~/` was not
expanded. Commands in different directories then did not share the sequences of failed writes. The flag has that type (`TestCacheDirectoryIsAPathLikeTheOthers`).
