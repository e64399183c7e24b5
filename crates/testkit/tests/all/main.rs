mod game;
mod players;
mod publishing;
mod time;
