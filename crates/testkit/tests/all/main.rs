mod game;
mod jobs;
mod players;
mod publishing;
mod time;
mod unique_none;
