# The least share of a link that files get

After a flap, video and files share a link whose estimate is still rising. The p99 save gap of the regional flap was
5.5 s at c525ea2 and 6.8 s at 7c56846, and rose between d7be3a1 and b27ff4b. At 40,000 sessions it is 8.6 to 10.6 s,
against a target of 8 s. A larger `MinFileShare` was the first candidate for a fix.

| `MinFileShare` | p99 save gap, mean of 8 seeds at reduced scale | p99 excess freeze |
|---|---|---|
| 0.15 | 6.7 s | About 0.39 s |
| 0.22 | 6.9 s | About 0.39 s |
| 0.30 | 5.8 s | About 0.39 s |

The share stays at 0.15. The gap does not fall steadily with it, and a larger share takes bitrate from video on every
slow link. The cause of the regression is not identified.
