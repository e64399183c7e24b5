mod derived;
mod game;
mod jobs;
mod players;
mod publishing;
mod scans;
mod time;
mod unique_none;
